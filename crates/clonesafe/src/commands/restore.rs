//! `clonesafe restore` and `clonesafe accept-move`

use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clonesafe_database::{ExpectedEnd, ExpectedMarkers, RestoreOptions, accept_restore};
use clonesafe_membership::accept_moved_identity;
use clonesafe_postgres::{RestoreServer, accept_moved_data, check_data_origin, check_trial_links};
use clonesafe_protocol::cells::{MAX_CELL_COUNT, split_generation};
use walkdir::WalkDir;

use super::IDENTITY_FILE_NAME;
use crate::local::cells::{LocalCell, list_stored_cells};
use crate::local::database::{EARLIER_RESTORE_MARKER, SERVER_DIRECTORY, find_database_directories};
use crate::output::print_line;
use crate::secrets::read_database_url;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("database").required(true))]
#[command(group = clap::ArgGroup::new("purpose").required(true))]
pub struct Arguments {
    /// The stopped directory of `up` or of a member, with the backup or the copy in it
    #[arg(long, value_name = "DIR", group = "database")]
    data_dir: Option<PathBuf>,
    /// Use the running database at the URL, such as a managed one that was restored
    #[arg(long, group = "database")]
    online: bool,
    /// The file with the restored database's URL [default: the value of $CLONESAFE_DATABASE_URL]
    #[arg(long, value_name = "FILE", conflicts_with = "data_dir")]
    database_url_file: Option<PathBuf>,
    /// The database replaces its original, and takes over the erasure of images in its store
    #[arg(long, group = "purpose")]
    live: bool,
    /// The original may still run, so this database erases no image
    #[arg(long, group = "purpose")]
    trial: bool,
    /// Require every commit that the gateway, lease and ledger nodes with these state directories
    /// have acknowledged
    #[arg(long, value_name = "DIR", num_args = 1..)]
    expect_markers: Vec<PathBuf>,
    /// Accept the loss of all commits after this time, which a refusal has printed; once for each cell
    #[arg(long, value_name = "TIME", conflicts_with = "expect_markers")]
    accept_end: Vec<String>,
    /// Restore this cell of `up` [default: each whose database is a backup or a copy]
    #[arg(long, value_name = "N", conflicts_with = "online")]
    cell: Option<usize>,
    /// A number above every generation that was issued, in case the database's clock is behind
    #[arg(long, value_name = "N", default_value_t = 0)]
    #[arg(value_parser = parse_generation)]
    highest_generation: i64,
}

fn parse_generation(text: &str) -> Result<i64> {
    let (cell_index, counter) = split_generation(text.parse()?);
    ensure!(
        cell_index < MAX_CELL_COUNT.into() && counter < 1 << 53,
        "no cluster issues such a generation"
    );
    Ok(counter.cast_signed())
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let marker_directories = &arguments.expect_markers;
    let options = RestoreOptions {
        expected_end: match arguments.accept_end {
            times if !times.is_empty() => ExpectedEnd::Times(times),
            _ if marker_directories.is_empty() => ExpectedEnd::Unknown,
            _ => ExpectedEnd::Markers(ExpectedMarkers::read_directories(marker_directories)?),
        },
        is_trial: arguments.trial,
        highest_generation: arguments.highest_generation,
    };
    let Some(directory) = &arguments.data_dir else {
        let url = read_database_url(arguments.database_url_file.as_deref())?;
        report_restore("the database", &accept_restore(&url, &options).await?);
        return Ok(());
    };
    for path in marker_directories {
        ensure!(
            !path.canonicalize()?.starts_with(directory.canonicalize()?),
            "{} is inside --data-dir, so its markers can be as old as the backup; pass the state \
             directories that the nodes last used",
            path.display()
        );
    }
    let mut cells = list_stored_cells(directory);
    for cell in cells.iter().filter(|_| options.is_trial) {
        for database_directory in find_database_directories(&cell.get_directory(directory)) {
            check_trial_links(&database_directory, directory)?;
        }
    }
    if cells.len() == 1 && arguments.cell.is_none() {
        report_restore(
            "the database",
            &restore_directory(directory, directory, &options).await?,
        );
        return Ok(());
    }
    cells.retain(|cell| match arguments.cell {
        Some(index) => cell.0 == index,
        None => !has_own_data(&cell.get_directory(directory)),
    });
    ensure!(
        !cells.is_empty(),
        "no cell in {} is a backup, a copy or the one in --cell; name the cell to restore with --cell",
        directory.display()
    );
    for cell @ LocalCell(index) in cells {
        let result = restore_directory(&cell.get_directory(directory), directory, &options).await;
        let end_time = result.with_context(|| format!("cannot restore cell {index}"))?;
        report_restore(&format!("cell {index}"), &end_time);
    }
    Ok(())
}

fn report_restore(subject: &str, end_time: &str) {
    print_line!("Restored {subject}; its last request or command is from {end_time}");
}

fn has_own_data(directory: &Path) -> bool {
    (find_database_directories(directory).iter()).any(|path| check_data_origin(path).is_ok())
}

/// `directory` is that of one cell in `root`, which is `--data-dir`.
async fn restore_directory(
    directory: &Path,
    root: &Path,
    options: &RestoreOptions,
) -> Result<String> {
    let [database_directory] = &require_database_directories(directory)?[..] else {
        bail!(
            "several members in {} have data; keep the directory of one, preferably the last primary's, \
             and move the others away",
            directory.display()
        );
    };
    sync_filesystems(directory)?;
    let mut server = match options.is_trial {
        true => RestoreServer::recover_trial(database_directory, root).await?,
        false => RestoreServer::recover_data(database_directory).await?,
    };
    let result = accept_restore(&server.format_url(), options).await;
    server.stop_server().await?;
    let end_time = result?;
    let marker_path = directory.join(EARLIER_RESTORE_MARKER);
    if marker_path.exists() {
        std::fs::remove_file(marker_path)?;
    }
    let is_member = *database_directory != directory.join(SERVER_DIRECTORY);
    server.accept_data(is_member).await?;
    Ok(end_time)
}

pub async fn accept_move(path: &Path) -> Result<()> {
    let identity_paths = [path.to_owned(), path.join(IDENTITY_FILE_NAME)];
    if let Some(path) = identity_paths.iter().find(|path| path.is_file()) {
        return Ok(accept_moved_identity(path).await?);
    }
    sync_filesystems(path)?;
    for cell in list_stored_cells(path) {
        for directory in require_database_directories(&cell.get_directory(path))? {
            accept_moved_data(&directory)?;
        }
    }
    Ok(())
}

/// Makes the files that the operator has copied durable, before a commit depends on them.
fn sync_filesystems(directory: &Path) -> Result<()> {
    // The deepest link to another filesystem is `postgres/data/pg_tblspc/ID`.
    let entries = WalkDir::new(directory).follow_links(true).max_depth(4);
    let mut synced_devices = HashSet::new();
    for entry in entries.into_iter().flatten() {
        if entry.file_type().is_dir() && synced_devices.insert(entry.metadata()?.dev()) {
            let result = File::open(entry.path()).and_then(|file| Ok(rustix::fs::syncfs(file)?));
            result.with_context(|| format!("cannot sync {}", entry.path().display()))?;
        }
    }
    Ok(())
}

fn require_database_directories(directory: &Path) -> Result<Vec<PathBuf>> {
    let directories = find_database_directories(directory);
    ensure!(
        !directories.is_empty(),
        "{} has no readable database; PostgreSQL's files belong in its subdirectory postgres/data for \
         `up`, database-0/data for `up --ha`, or data for a member",
        directory.display()
    );
    Ok(directories)
}
