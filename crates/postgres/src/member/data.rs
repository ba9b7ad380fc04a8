//! Creates, replaces and inspects a member's data directory while its server is stopped.

use std::path::Path;
use std::process::Command;

use clonesafe_page_guard::Store;
use clonesafe_page_guard::preload::rewind_source::REWIND_SESSION_PREFIX;

use super::context::{Context, DATA_DIRECTORY, PASSWORD_FILE, SEED_MARKER};
use super::control_data::read_control_data;
use super::process_group::ProcessGroup;
use super::timeline::parse_lsn;
use super::wal_files::WalFiles;
use crate::error::{IoContext, PostgresError, Result};
use crate::files::{create_private_directory, remove_path, rename_directory, replace_directory};
use crate::initdb::{SMALL_WAL_SEGMENT_MIB, STAGING_DIRECTORY, create_initdb_command};
use crate::integrity::{MEMBER_COPY_LABEL, StagedMaps};
use crate::restore::settings::LABEL_FILE;
use crate::settings::ServerSize;

/// Keeps the damaged data in `directory` beside the data directory.
pub(super) fn move_data_aside(context: &Context, directory: &str) -> Result<()> {
    let mut paths =
        (1..).map(|number| context.get_path(&format!("{DATA_DIRECTORY}.damaged-{number}")));
    let path = paths.find(|path| !path.exists()).expect("an unused number");
    tracing::warn!(path = %path.display(), "keeping the damaged data; delete it when it is not needed");
    replace_directory(&context.get_path(directory), &path)
}

/// Makes the member empty, by moving its data to the staging directory.
pub(super) fn discard_data(context: &Context) -> Result<()> {
    let staging_directory = context.get_path(STAGING_DIRECTORY);
    remove_path(&staging_directory)?;
    replace_directory(&context.get_path(DATA_DIRECTORY), &staging_directory)
}

/// Stages the data of a new database.
pub(super) async fn initialize_data(context: &Context) -> Result<()> {
    let password_path = context.get_path(PASSWORD_FILE);
    // A member's new segments are sparse, so creating one costs the same at any size.
    let wal_segment_mib = match context.config.size {
        ServerSize::Small => SMALL_WAL_SEGMENT_MIB,
        ServerSize::Machine => 16,
    };
    let command = create_initdb_command(
        &context.account,
        &context.program_directory,
        &password_path,
        wal_segment_mib,
    );
    fill_staging_directory(context, "initdb", command).await
}

/// The stopped server whose data is to be rewound.
pub(super) struct DivergedServer<'a> {
    pub(super) timeline: u32,
    /// Where the source's history leaves `timeline`, if it has that timeline.
    pub(super) fork_lsn: Option<u64>,
    pub(super) store: &'a Store,
}

/// Stages the data of the member `source_index` by a rewind, if `server` was stopped cleanly. Returns
/// whether that worked.
pub(super) async fn try_rewind(
    context: &Context,
    source_index: usize,
    server: Option<DivergedServer<'_>>,
) -> bool {
    let Some(server) = server else {
        return false;
    };
    tracing::warn!(source_index, "rewinding the data, which has diverged");
    let result = rewind_data(context, source_index, server).await;
    result
        .inspect_err(|error| tracing::warn!(%error, "cannot rewind the data"))
        .is_ok()
}

/// Stages a full copy of the member `source_index`.
pub(super) async fn copy_data(context: &Context, source_index: usize) -> Result<()> {
    tracing::info!(source_index, "copying the data from another member");
    let mut command = context.create_client_command("pg_basebackup", source_index);
    command.args(["--checkpoint=fast", "--no-manifest", "--no-password"]);
    // A backup with the default label is refused without a manifest.
    command.arg(format!("--label={MEMBER_COPY_LABEL}"));
    remove_path(&context.get_path(STAGING_DIRECTORY))?;
    let maps = StagedMaps::create_empty(&context.get_path(""), &context.account)?;
    (context.guard_library).guard_command(&mut command, &maps.store);
    fill_staging_directory(context, "pg_basebackup", command).await?;
    maps.attach_to_data()
}

/// Stages a copy of a standby that starts at a new checkpoint of its primary. Like a copy of the
/// primary, it therefore has every commit that this member has acknowledged.
pub(super) async fn copy_standby(
    context: &Context,
    primary_index: usize,
    standby_index: usize,
) -> Result<()> {
    let mut command = context.create_client_command("psql", primary_index);
    command.args(["-XAtq", "--set=ON_ERROR_STOP=1", "--command=CHECKPOINT"]);
    command
        .arg("--command=SELECT timeline_id, redo_lsn, checkpoint_lsn FROM pg_control_checkpoint()");
    let output = ProcessGroup::run_command("psql", command).await?;
    let mut fields = output.trim().split('|');
    let [timeline, redo_lsn, checkpoint_lsn] = [(); 3].map(|()| fields.next().unwrap_or_default());

    let mut command = context.create_client_command("psql", standby_index);
    command.args(["-Xq", "--command=SET statement_timeout = '60s'"]);
    command.arg(format!(
        "--command=DO $$ BEGIN WHILE pg_last_wal_replay_lsn() <= '{checkpoint_lsn}' \
         LOOP PERFORM pg_sleep(0.05); END LOOP; END $$"
    ));
    ProcessGroup::run_command("psql", command).await?;
    copy_data(context, standby_index).await?;

    let backup_start = read_backup_start(&context.get_path(STAGING_DIRECTORY));
    if let Some(((start_timeline, start_lsn), redo_lsn)) = backup_start.zip(parse_lsn(redo_lsn))
        && start_lsn >= redo_lsn
        && timeline.parse() == Ok(start_timeline)
    {
        return Ok(());
    }
    Err(PostgresError::ProgramFailed {
        program: "pg_basebackup".to_owned(),
        output: format!("the copy does not start at or after {redo_lsn} on timeline {timeline}"),
    })
}

/// Returns the timeline and the LSN at which replay starts, if `data_directory` has a backup label.
pub(super) fn read_backup_start(data_directory: &Path) -> Option<(u32, u64)> {
    let label = std::fs::read_to_string(data_directory.join(LABEL_FILE)).ok()?;
    let get_field = |name| label.split_once(name)?.1.split_whitespace().next();
    // The label of `pg_rewind` has its timeline only in the name of its first segment.
    let timeline = u32::from_str_radix(get_field("(file")?.get(..8)?, 16).ok()?;
    Some((timeline, parse_lsn(get_field("START WAL LOCATION:")?)?))
}

/// Rewinds the data of `server` to the history of `source_index`.
///
/// The data moves to the staging directory, so an interrupted rewind leaves the member empty.
async fn rewind_data(
    context: &Context,
    source_index: usize,
    server: DivergedServer<'_>,
) -> Result<()> {
    let DivergedServer {
        timeline,
        fork_lsn,
        store,
    } = server;
    // Before version 16, `pg_rewind` takes each side's timeline from its last checkpoint, and
    // silently does too little if that checkpoint precedes a timeline switch.
    let control_data = read_control_data(context).await?;
    if control_data.checkpoint_timeline != timeline || !control_data.is_shut_down_in_recovery {
        return Err(PostgresError::ProgramFailed {
            program: "pg_rewind".to_owned(),
            output: format!("the data has no shutdown checkpoint on timeline {timeline}"),
        });
    }
    let mut command = context.create_client_command("psql", source_index);
    command.args(["-XAtq", "--set=ON_ERROR_STOP=1", "--command=CHECKPOINT"]);
    command.arg("--command=SELECT pg_current_wal_flush_lsn()");
    let output = ProcessGroup::run_command("psql", command).await?;
    // Replay starts at the last checkpoint before the fork, and streams what the source writes from now on.
    let first_lsn = match Some(control_data.checkpoint_lsn) < fork_lsn {
        true => control_data.redo_lsn,
        false => 0,
    };
    let wal_files = WalFiles::new(context, &control_data);
    let segment_numbers = [first_lsn, parse_lsn(output.trim()).unwrap_or(u64::MAX)]
        .map(|lsn| wal_files.format_name(timeline, lsn).split_off(8));

    discard_data(context)?;
    let mut command = context.create_client_command("pg_rewind", source_index);
    command.env(
        "PGAPPNAME",
        REWIND_SESSION_PREFIX.to_owned() + &segment_numbers.concat(),
    );
    command.args([
        "--no-ensure-shutdown",
        "--source-server=dbname=postgres",
        "-D",
    ]);
    command.arg(context.get_path(STAGING_DIRECTORY));
    let maps = StagedMaps::detach_from_data(&context.get_path(""), &context.account, store)?;
    (context.guard_library).guard_command(&mut command, &maps.store);
    ProcessGroup::run_command("pg_rewind", command).await?;
    maps.attach_to_data()?;
    // `pg_rewind` succeeds and does nothing if the diverged records changed no page on disk.
    let label_path = context.get_path(STAGING_DIRECTORY).join("backup_label");
    label_path
        .metadata()
        .map(drop)
        .with_path("find", &label_path)
}

/// Atomically replaces the data directory with the staged one, and keeps the old data if `is_damaged`.
pub(super) async fn install_staged_data(context: &Context, is_damaged: bool) -> Result<()> {
    let [source, target] = [STAGING_DIRECTORY, DATA_DIRECTORY].map(|name| context.get_path(name));
    // The operator's consent was for the data that is replaced.
    remove_path(&context.get_path(SEED_MARKER))?;
    if is_damaged && target.exists() {
        rename_directory(&source, &target)?;
        return move_data_aside(context, STAGING_DIRECTORY);
    }
    // Removing the old data can take long.
    tokio::task::spawn_blocking(move || replace_directory(&source, &target))
        .await
        .with_path("replace", context.get_path(DATA_DIRECTORY))?
}

async fn fill_staging_directory(
    context: &Context,
    program: &str,
    mut command: Command,
) -> Result<()> {
    let staging_directory = context.get_path(STAGING_DIRECTORY);
    remove_path(&staging_directory)?;
    create_private_directory(&staging_directory, &context.account)?;
    command.arg("-D").arg(&staging_directory);
    ProcessGroup::run_command(program, command).await.map(drop)
}
