//! Builds, checks and stores the image of a new version.

mod environment;
mod first_requests;
mod initialize;
mod probe;
mod probed_clone;
mod resume_cost;
mod selection;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_engine::{CacheDirectory, CheckpointReport, EngineError};
use clonesafe_image::{ObjectId, TreeError, download_tree, upload_directory};
use clonesafe_protocol::rpc::build_image_event::Event;
use clonesafe_protocol::rpc::{BuildConfig, BuildImageEvent, FunctionConfig};
use tokio::sync::mpsc;
use tokio::time::Instant;
use tonic::Status;

use crate::images::{ImageCache, wait_for_memory_shortage};
use crate::lease::GrantError;
use crate::pool::Pool;
use crate::version::{Version, VersionError};
use crate::worker::WorkerError;

/// How long a build waits for the lease service.
const GRANT_TIMEOUT: Duration = Duration::from_secs(30);
/// Percent-encoding can triple a status message, and HTTP/2 headers are limited to 16 KiB.
const MAX_STATUS_BYTES: usize = 5000;

#[derive(Debug, thiserror::Error)]
pub enum BuildError {
    /// The message is for the deploying user.
    #[error("{0}")]
    Function(String),
    /// Like `Function`, unless the machine has stalled.
    #[error("{0}")]
    Timeout(String),
    #[error("{0}")]
    Worker(WorkerError),
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Version(#[from] VersionError),
    #[error(transparent)]
    Grant(#[from] GrantError),
    #[error(transparent)]
    Transfer(#[from] TreeError),
    #[error("the host ran out of memory; a build needs about four times the size of its image")]
    OutOfMemory,
    #[error(
        "the SQL of initialization has failed because of the server or a timeout, and the image could \
         contain a fallback value; check `clonesafe status`, and deploy again"
    )]
    SqlServerFailure,
    #[error("the clone check did not finish: {0}")]
    Comparison(#[from] tokio::task::JoinError),
}

impl BuildError {
    /// Returns the function's failure, followed by the last lines that it wrote.
    fn describe_failure(message: impl std::fmt::Display, output_tail: &str) -> Self {
        Self::Function(match output_tail {
            "" => message.to_string(),
            _ => format!("{message}\nThe function's last output:\n{output_tail}"),
        })
    }
}

impl From<BuildError> for Status {
    fn from(error: BuildError) -> Self {
        let is_function_fault = match &error {
            BuildError::Function(_) | BuildError::Timeout(_) => true,
            BuildError::Engine(error)
            | BuildError::Version(VersionError::Engine(error))
            | BuildError::Worker(WorkerError::Restore(error)) => error.is_function_fault(),
            _ => false,
        };
        let mut message = error.to_string();
        message.truncate(message.floor_char_boundary(MAX_STATUS_BYTES));
        match is_function_fault {
            true => Self::failed_precondition(message),
            false => Self::unavailable(message),
        }
    }
}

pub struct Build {
    pub pool: Arc<Pool>,
    pub images: Arc<ImageCache>,
    pub function_name: String,
    pub version_id: u64,
    pub version_number: u32,
    pub root_id: ObjectId,
    pub config: FunctionConfig,
    pub settings: BuildConfig,
    pub events: mpsc::Sender<Result<BuildImageEvent, Status>>,
}

type Checkpoint = (CacheDirectory, CheckpointReport);

struct BuiltImage {
    version: Arc<Version>,
    /// Exists as long as `version`.
    directory: PathBuf,
    other_thread_names: Vec<String>,
}

impl Build {
    /// Sends the image ID or an error as the last event. Stops if the caller goes away.
    pub async fn run_to_end(self) {
        let result = tokio::select! {
            result = self.build_version() => result,
            () = wait_for_memory_shortage() => Err(BuildError::OutOfMemory),
            () = self.events.closed() => return,
        };
        match result {
            Ok(image_id) => self.send_event(Event::ImageId(image_id.to_string())).await,
            Err(error) => {
                tracing::warn!(function = %self.function_name, ?error, "a build failed");
                let _ = self.events.send(Err(error.into())).await;
            }
        }
    }

    async fn build_version(&self) -> Result<ObjectId, BuildError> {
        self.report_progress("Fetching the root filesystem").await;
        let directory = self.images.engine.create_cache_directory()?;
        download_tree(
            self.images.distributor.get_store(),
            self.root_id,
            &directory.get_root_path(),
        )
        .await?;
        let step = match self.settings.skip_clone_check {
            true => "Initializing the function",
            false => "Initializing the function twice, for the clone check",
        };
        self.report_progress(step).await;
        let (checkpoint_a, checkpoint_b) = self.select_checkpoints(directory).await?;
        let image = if let Some(checkpoint_b) = checkpoint_b {
            let (image_a, image_b) =
                tokio::try_join!(self.load_image(checkpoint_a), self.load_image(checkpoint_b))?;
            self.report_progress("Comparing the outputs of clones")
                .await;
            self.check_clones([&image_a.version, &image_b.version])
                .await?;
            self.record_working_set(&image_a.version).await?;
            self.report_resume_cost(&image_a.version).await?;
            image_a
        } else {
            let image = self.load_image(checkpoint_a).await?;
            self.check_resume(&image.version).await?;
            image
        };
        if !image.other_thread_names.is_empty() {
            self.send_event(Event::Notice(describe_threads(&image.other_thread_names)))
                .await;
        }
        self.report_progress("Storing the image").await;
        let image_id = upload_directory(
            self.images.distributor.get_store(),
            &image.directory,
            |_| {},
        )
        .await?;
        self.images
            .insert_built_version(image.version, image_id, &image.directory)
            .await?;
        Ok(image_id)
    }

    async fn load_image(&self, (directory, report): Checkpoint) -> Result<BuiltImage, BuildError> {
        let (engine, name) = (&self.images.engine, &self.function_name);
        let image = BuiltImage {
            directory: directory.get_path().to_owned(),
            version: Version::load_image(
                engine,
                &self.pool.grants.service,
                directory,
                self.version_id,
                name,
                &self.config,
            )
            .await?,
            other_thread_names: report.other_thread_names,
        };
        if self.config.has_sql_endpoint {
            self.pool
                .sql
                .register_image(name, &image.version.guest.sql_sessions);
        }
        Ok(image)
    }

    async fn report_progress(&self, step: &str) {
        self.send_event(Event::Progress(step.to_owned())).await;
    }

    async fn send_event(&self, event: Event) {
        let event = Some(event);
        let _ = self.events.send(Ok(BuildImageEvent { event })).await;
    }
}

fn compute_grant_deadline() -> Instant {
    Instant::now() + GRANT_TIMEOUT
}

fn describe_threads(names: &[String]) -> String {
    let distinct_names: std::collections::BTreeSet<_> = names.iter().collect();
    format!(
        "{} other thread(s) survive in the image: {distinct_names:?}. Every worker gets a copy of \
         their thread-local state, and the clone check sees it only if a probe reaches it.",
        names.len()
    )
}
