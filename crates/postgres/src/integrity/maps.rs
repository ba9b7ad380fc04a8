//! The life cycle of a data directory's maps, while no server runs on it.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::thread;

use clonesafe_page_guard::{GuardError, MAP_DIRECTORY, MAP_SUBDIRECTORIES, Segment, Store};
use tokio_util::sync::CancellationToken;

use super::library::attach_empty_table;
use super::metadata::find_damaged_metadata;
use crate::account::Account;
use crate::error::{IoContext, Result};
use crate::files::{
    create_private_directory, remove_path, replace_directory, sync_parent, write_private_file,
};
use crate::initdb::STAGING_DIRECTORY;
use crate::restore::settings::LABEL_FILE;

/// In the data directory. It makes the next check accept the files as they are. Because of its name's
/// prefix, `pg_basebackup` omits it.
pub(crate) const LOSS_ACCEPTANCE_FILE: &str = "pgsql_tmp_page_loss_accepted";
/// The label of a base backup that a member makes under the guard.
pub(crate) const MEMBER_COPY_LABEL: &str = "clonesafe member copy";
/// In the map directory. It has the kernel's boot ID from the last check.
const BOOT_FILE: &str = "boot_id";
/// In the map directory. It exists if a single server maintains the maps.
const SINGLE_SERVER_FILE: &str = "single_server";
const KERNEL_BOOT_FILE: &str = "/proc/sys/kernel/random/boot_id";
/// Beside the data directory.
const STAGED_MAP_DIRECTORY: &str = "page-maps.incomplete";
/// The page versions of release 0.2.0, which would be stale after a return to it.
const LEGACY_RECORD_FILE: &str = "global/pgsql_tmp_clonesafe_file_sizes";
/// Has the redo LSN from before a write error that the server did not receive. Only replay from it repairs that.
pub(crate) const FAILED_SYNC_FILE: &str = "global/pgsql_tmp_clonesafe_failed_sync";

/// Each file that is read is also synced, and concurrent syncs share one flush of the disk.
const THREAD_COUNT: usize = 16;

/// What the maps of a stopped server show.
#[derive(Default)]
pub(crate) struct Inspection {
    pub(crate) damage: Option<String>,
    /// The highest LSN of each file that has a page from after the last checkpoint's start.
    pub(crate) page_lsns: BTreeMap<String, u64>,
}

/// The maps of staged data while a program writes it. They are outside that directory, because
/// `pg_basebackup` needs an empty one, and `pg_rewind` removes what its source does not supply.
pub(crate) struct StagedMaps {
    pub(crate) store: Store,
}

impl StagedMaps {
    /// Starts empty maps for a copy into the member's `directory`.
    pub(crate) fn create_empty(directory: &Path, account: &Account) -> Result<Self> {
        let mut store = attach_empty_table(Store::new(directory.join(STAGING_DIRECTORY), true))?;
        store.map_directory = directory.join(STAGED_MAP_DIRECTORY);
        remove_path(&store.map_directory)?;
        create_map_directories(&store, account)?;
        Ok(Self { store })
    }

    /// Takes the maps out of the staged data in the member's `directory`. `server_store` has the table of
    /// the last server on that data.
    pub(crate) fn detach_from_data(
        directory: &Path,
        account: &Account,
        server_store: &Store,
    ) -> Result<Self> {
        let Self { mut store } = Self::create_empty(directory, account)?;
        if has_valid_maps(&store)? {
            replace_directory(
                &store.data_directory.join(MAP_DIRECTORY),
                &store.map_directory,
            )?;
            store.table.clone_from(&server_store.table);
        }
        Ok(Self { store })
    }

    /// Writes the maps into the staged data, which the program has completed and synced.
    pub(crate) fn attach_to_data(self) -> Result<()> {
        let (store, directory) = (&self.store, &self.store.data_directory);
        store
            .resolve_provisional_links()
            .with_path("check", directory)?;
        for (segment, result) in visit_segments(store, Segment::complete_staged_map)? {
            if let Err(error) = result {
                let cause = io::Error::other(describe_damage(error, &segment.data_path)?);
                return Err(cause).with_path("use", directory);
            }
        }
        validate_maps(store)?;
        replace_directory(&store.map_directory, &directory.join(MAP_DIRECTORY))
    }
}

/// Returns whether the data must have maps, and agree with them. No loss of a file makes this false.
pub(crate) fn has_valid_maps(store: &Store) -> Result<bool> {
    let directory = &store.data_directory;
    // An operator's base backup has its source's stamp, but not its maps.
    let is_foreign_backup = fs::read_to_string(directory.join(LABEL_FILE)).is_ok_and(|text| {
        text.contains("BACKUP METHOD: streamed") && !text.contains(MEMBER_COPY_LABEL)
    });
    let stamp = store
        .read_stamp()
        .with_path("read pg_control in", directory)?;
    Ok(stamp != 0 && !is_foreign_backup && !directory.join(LOSS_ACCEPTANCE_FILE).exists())
}

/// Returns the path of the record of release 0.2.0, if the data must agree with it before it gets maps.
pub(crate) fn locate_legacy_record(store: &Store) -> Result<Option<PathBuf>> {
    let path = store.data_directory.join(LEGACY_RECORD_FILE);
    let is_loss_accepted = store.data_directory.join(LOSS_ACCEPTANCE_FILE).exists();
    let has_evidence = path.exists() || store.data_directory.join(FAILED_SYNC_FILE).exists();
    Ok((has_evidence && !is_loss_accepted && !has_valid_maps(store)?).then_some(path))
}

/// Makes the next start accept the files in `data_directory` as they are.
pub(crate) fn invalidate_maps(data_directory: &Path, account: &Account) -> Result<()> {
    write_private_file(&data_directory.join(LOSS_ACCEPTANCE_FILE), "", account)
}

fn validate_maps(store: &Store) -> Result<()> {
    let result = store
        .write_manifest()
        .and_then(|stamp| store.write_stamp(stamp));
    result.with_path("write", store.get_manifest_path())
}

fn reset_maps(store: &Store, account: &Account) -> Result<()> {
    let directory = &store.data_directory;
    store
        .write_stamp(0)
        .with_path("write pg_control in", directory)?;
    remove_path(&directory.join(LEGACY_RECORD_FILE))?;
    sync_parent(&directory.join(LEGACY_RECORD_FILE))?;
    remove_path(&directory.join(LOSS_ACCEPTANCE_FILE))?;
    sync_parent(&directory.join(LOSS_ACCEPTANCE_FILE))?;
    remove_path(&store.map_directory)?;
    create_map_directories(store, account)?;
    sync_parent(&store.map_directory)
}

fn create_map_directories(store: &Store, account: &Account) -> Result<()> {
    let mut names = [""].into_iter().chain(MAP_SUBDIRECTORIES);
    names.try_for_each(|name| create_private_directory(&store.map_directory.join(name), account))
}

/// Checks each map and each file's size, and loads the table for a replay from `redo_lsn`. It reads the pages
/// only of a reported or new file, of data without maps, and of a primary that `has_crashed` with its kernel.
pub(super) fn recover_maps(
    store: &Store,
    account: &Account,
    redo_lsn: u64,
    has_crashed: bool,
    cancellation: &CancellationToken,
) -> Result<Inspection> {
    let is_new = !has_valid_maps(store)?;
    let mut inspection = Inspection {
        damage: find_damaged_metadata(&store.data_directory),
        page_lsns: BTreeMap::new(),
    };
    if !is_new && let Err(error) = store.load_manifest() {
        inspection.damage = Some(describe_damage(error, &store.get_manifest_path())?);
    }
    if inspection.damage.is_some() {
        return Ok(inspection);
    }
    if is_new {
        tracing::info!("reading every page, because the data has no page maps");
        reset_maps(store, account)?;
    } else {
        create_map_directories(store, account)?;
    }
    let boot_path = store.map_directory.join(BOOT_FILE);
    let boot_id = fs::read(KERNEL_BOOT_FILE).with_path("read", KERNEL_BOOT_FILE)?;
    let has_rebooted = fs::read(&boot_path).unwrap_or_default() != boot_id;
    // A page can have reached the disk without its LSN file, and be the only evidence of lost WAL.
    let reads_all_pages = is_new || (has_crashed && has_rebooted);
    let results = visit_segments(store, |segment| {
        if cancellation.is_cancelled() {
            return Ok(None);
        }
        segment.recover_map(
            redo_lsn,
            reads_all_pages || store.get_report_path(&segment.path).exists(),
        )
    })?;
    if cancellation.is_cancelled() {
        return Ok(inspection);
    }
    for (segment, result) in results {
        if segment.lsn_path.exists() {
            account.take_ownership(&segment.lsn_path)?;
        }
        match result {
            Ok(lsn) => (inspection.page_lsns).extend(lsn.map(|lsn| (segment.path, lsn))),
            Err(error) => inspection.damage = inspection.damage.or(repair_damage(&segment, error)?),
        }
    }
    if inspection.damage.is_none() {
        if has_rebooted {
            write_private_file(&boot_path, boot_id, account)?;
        }
        if is_new {
            validate_maps(store)?;
        }
    }
    Ok(inspection)
}

/// Compares every page with its map, if the data has valid maps, and describes the first lost one.
pub(crate) fn find_lost_page(
    store: &Store,
    account: &Account,
    redo_lsn: u64,
) -> Result<Option<String>> {
    if !has_valid_maps(store)? {
        return Ok(None);
    }
    // As after a crash of the kernel, no page is then taken on trust.
    remove_path(&store.map_directory.join(BOOT_FILE))?;
    let store = attach_empty_table(store.clone())?;
    Ok(recover_maps(&store, account, redo_lsn, true, &CancellationToken::new())?.damage)
}

/// Gives `store` a table for a single server that replays from `redo_lsn`, and describes any damage.
pub(crate) fn load_maps(
    store: Store,
    account: &Account,
    redo_lsn: u64,
) -> Result<(Store, Option<String>)> {
    let store = attach_empty_table(store)?;
    let damage = recover_maps(&store, account, redo_lsn, false, &CancellationToken::new())?.damage;
    if damage.is_none() {
        (store.remove_reports()).with_path("remove the reports in", &store.map_directory)?;
        if !has_single_server_maps(&store) {
            write_private_file(&store.map_directory.join(SINGLE_SERVER_FILE), "", account)?;
        }
    }
    Ok((store, damage))
}

/// Returns whether [`load_maps`] has accepted the maps of `store`, which no member calls.
pub(crate) fn has_single_server_maps(store: &Store) -> bool {
    store.map_directory.join(SINGLE_SERVER_FILE).exists()
}

/// Calls `visit_segment` concurrently for each segment of `store`.
pub(crate) fn visit_segments<T: Send>(
    store: &Store,
    visit_segment: impl Fn(&Segment) -> T + Sync,
) -> Result<Vec<(Segment, T)>> {
    let segments = (store.list_all_segments()).with_path("list", &store.data_directory)?;
    let results: Vec<T> = thread::scope(|scope| {
        let chunks = segments.chunks(segments.len() / THREAD_COUNT + 1);
        let threads =
            chunks.map(|chunk| scope.spawn(|| Vec::from_iter(chunk.iter().map(&visit_segment))));
        let threads = Vec::from_iter(threads).into_iter();
        threads
            .flat_map(|thread| thread.join().expect("a check does not panic"))
            .collect()
    });
    Ok(segments.into_iter().zip(results).collect())
}

/// Returns the description of the damage in `error`, unless the stopped server can do without that file.
fn repair_damage(segment: &Segment, error: GuardError) -> Result<Option<String>> {
    let description = describe_damage(error, &segment.data_path)?;
    if !segment.path.ends_with("_vm") {
        return Ok(Some(description));
    }
    // A table without a visibility map has no all-visible page, until a vacuum creates another.
    tracing::warn!("removing a visibility map: {description}");
    match segment.remove_file() {
        Err(GuardError::Io(cause)) if cause.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => describe_damage(error, &segment.data_path).map(Some),
        Ok(()) => sync_parent(&segment.data_path).map(|()| None),
    }
}

/// Fails if `error`, from a check of `path`, is not damage.
fn describe_damage(error: GuardError, path: &Path) -> Result<String> {
    match error {
        GuardError::Damage { description, .. } => Ok(description),
        GuardError::Io(cause) => Err(cause).with_path("check", path),
    }
}
