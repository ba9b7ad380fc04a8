//! Initializes a function until a checkpoint can be published, or refuses the function.
//!
//! Some refusals rest on bytes that other data can have by chance. Such a checkpoint is never
//! published, but the function is refused only if every one of several initializations has them.

use std::path::Path;
use std::time::Duration;

use clonesafe_engine::{CacheDirectory, CheckpointReport, EngineError, ForeignRuntime};
use clonesafe_faults::is_injected;
use clonesafe_image::link_directory;
use tokio::time::Instant;

use super::{Build, BuildError, Checkpoint};

/// The initializations that must all have the shape of a generator.
const GENERATOR_ATTEMPT_COUNT: usize = 16;
/// The same for a clock. The search can miss an imprecise calibration, which each attempt makes likelier.
const CLOCK_ATTEMPT_COUNT: usize = 5;

impl Build {
    /// Returns the checkpoint to publish, and another one if the clone check needs it.
    pub(super) async fn select_checkpoints(
        &self,
        directory: CacheDirectory,
    ) -> Result<(Checkpoint, Option<Checkpoint>), BuildError> {
        let root = directory.get_root_path();
        let mut selected = self.checkpoint_function(directory).await?;
        let report = &selected.1;
        let mut runtimes = report.foreign_runtimes.iter();
        if let Some(runtime) = runtimes.find(|runtime| runtime.name != self.settings.sdk_runtime)
            && !self.settings.reseeds_itself
        {
            return Err(BuildError::Function(describe_foreign_runtime(runtime)));
        }
        if self.settings.skip_clone_check
            && report.generators.is_empty()
            && report.calibrated_clock_path.is_none()
        {
            return Ok((selected, None));
        }
        // Within the same second, a seed or an ID from `time()` would look like a constant.
        let start_time = Instant::now() + Duration::from_secs(1);
        let step = "Starting a second initialization, for comparison";
        let mut other = self.checkpoint_copy(&root, start_time, step).await?;
        let mut attempt_count = 1;
        while let Some((message, max_attempt_count)) = self.find_refusal(&selected.1, &other.1) {
            if attempt_count >= max_attempt_count || is_injected("refuse_coincidences") {
                return Err(BuildError::Function(message));
            }
            if attempt_count == 1 {
                // The first checkpoint stays, because it owns `root`.
                std::mem::swap(&mut selected, &mut other);
            } else {
                drop(selected);
                let step = "Initializing again, because memory resembles a generator or a clock";
                selected = self.checkpoint_copy(&root, start_time, step).await?;
            }
            attempt_count += 1;
        }
        add_generators(&selected, &other.1)?;
        add_generators(&other, &selected.1)?;
        Ok((selected, (!self.settings.skip_clone_check).then_some(other)))
    }

    async fn checkpoint_copy(
        &self,
        root: &Path,
        start_time: Instant,
        step: &str,
    ) -> Result<Checkpoint, BuildError> {
        // The gateway allows one `init_timeout` between two events.
        self.report_progress(step).await;
        let directory = self.images.engine.create_cache_directory()?;
        link_directory(root, &directory.get_root_path()).await?;
        tokio::time::sleep_until(start_time).await;
        self.checkpoint_function(directory).await
    }

    /// Returns why `report` cannot be published, and after how many attempts that refuses the function.
    fn find_refusal(
        &self,
        report: &CheckpointReport,
        other: &CheckpointReport,
    ) -> Option<(String, usize)> {
        if let Some(path) = &report.calibrated_clock_path {
            return Some((describe_calibrated_clock(path), CLOCK_ATTEMPT_COUNT));
        }
        let refusal = report.generators.find_refusal(&other.generators);
        let refusal = refusal.filter(|_| !self.settings.reseeds_itself)?;
        let message = format!(
            "all workers could produce the same IDs and nonces: {}. If the function reseeds it or \
             has no such generator, set `reseeds_itself = true` in function.toml",
            refusal.message
        );
        match refusal.can_be_coincidence {
            true => Some((message, GENERATOR_ATTEMPT_COUNT)),
            false => Some((message, 1)),
        }
    }
}

fn add_generators(
    (directory, report): &Checkpoint,
    other: &CheckpointReport,
) -> Result<(), EngineError> {
    Ok((report.generators).add_to_image(&other.generators, directory.get_path())?)
}

fn describe_foreign_runtime(ForeignRuntime { name, path }: &ForeignRuntime) -> String {
    let remedy = match *name {
        "Java" => r#"Set `runtime = "java"` and `handler` instead of `command`. Or replace"#,
        "JavaScript" => r#"Set `runtime = "node"` and `handler` instead of `command`. Or replace"#,
        "Go" => "Build it with Go 1.22 to 1.26. Or replace",
        _ => "Replace",
    };
    format!(
        "{path} contains the {name} runtime, whose random generators a restore cannot reseed, so all \
         workers would produce the same IDs and nonces. {remedy} every \
         generator and prefetched random byte after `restore/next` returns, or take all random \
         values directly from the kernel, and then set `reseeds_itself = true` in function.toml"
    )
}

fn describe_calibrated_clock(path: &str) -> String {
    format!(
        "the process cannot be checkpointed because {path} has calibrated a clock against this host's \
         time-stamp counter (rdtsc), which differs on other hosts and after a reboot; use \
         clock_gettime, or create the clock in an after-restore hook. quanta and fastant use \
         clock_gettime by themselves on a host that has `cpuid_fault` in /proc/cpuinfo"
    )
}
