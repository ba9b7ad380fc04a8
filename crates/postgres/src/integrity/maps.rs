//! The life cycle of a data directory's maps, while no server runs on it.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::thread;

use clonesafe_page_guard::{
    GuardError, MAP_DIRECTORY, Segment, Store, VALIDITY_MARKER, skip_missing,
};
use tokio_util::sync::CancellationToken;

use crate::account::Account;
use crate::error::{IoContext, Result};
use crate::files::{
    create_private_directory, remove_path, replace_directory, sync_parent, write_private_file,
};
use crate::initdb::STAGING_DIRECTORY;

/// In the map directory. It has the kernel's boot ID from the last check.
const BOOT_FILE: &str = "boot_id";
const KERNEL_BOOT_FILE: &str = "/proc/sys/kernel/random/boot_id";
/// Beside the data directory.
const STAGED_MAP_DIRECTORY: &str = "page-maps.incomplete";
/// The page versions of release 0.2.0, which would be stale after a return to it.
const OBSOLETE_RECORD_FILE: &str = "global/pgsql_tmp_clonesafe_file_sizes";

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
    /// Takes the maps out of the staged data in the member's `directory`, or starts empty ones.
    pub(crate) fn detach(directory: &Path, account: &Account) -> Result<Self> {
        let mut store = Store::new(directory.join(STAGING_DIRECTORY), true);
        let map_directory = directory.join(STAGED_MAP_DIRECTORY);
        remove_path(&map_directory)?;
        if has_valid_maps(&store) {
            replace_directory(&store.map_directory, &map_directory)?;
        }
        create_private_directory(&map_directory, account)?;
        store.map_directory = map_directory;
        Ok(Self { store })
    }

    /// Moves the maps into the staged data, which the program has completed and synced.
    pub(crate) fn attach_to_data(self, account: &Account) -> Result<()> {
        let directory = &self.store.data_directory;
        replace_directory(&self.store.map_directory, &directory.join(MAP_DIRECTORY))?;
        validate_maps(directory, account)
    }
}

/// Returns whether every server since the maps were built has loaded the guard.
pub(super) fn has_valid_maps(store: &Store) -> bool {
    store.data_directory.join(VALIDITY_MARKER).exists() && store.map_directory.exists()
}

/// Makes the next start accept the files in `data_directory` as they are.
pub(crate) fn invalidate_maps(data_directory: &Path) -> Result<()> {
    let path = data_directory.join(VALIDITY_MARKER);
    if path.exists() {
        remove_path(&path)?;
        sync_parent(&path)?;
    }
    Ok(())
}

fn validate_maps(data_directory: &Path, account: &Account) -> Result<()> {
    let path = data_directory.join(VALIDITY_MARKER);
    create_private_directory(&path, account)?;
    sync_parent(&path)
}

/// Checks each file's size, and prepares its map for a replay from `redo_lsn`. It reads the pages only of
/// a reported or new file, of data without maps, and of a primary that `has_crashed` with its kernel.
pub(super) fn recover_maps(
    store: &Store,
    account: &Account,
    redo_lsn: u64,
    has_crashed: bool,
    cancellation: &CancellationToken,
) -> Result<Inspection> {
    let is_new = !has_valid_maps(store);
    if is_new {
        tracing::info!("reading every page, because the data has no page maps");
        invalidate_maps(&store.data_directory)?;
        remove_path(&store.data_directory.join(OBSOLETE_RECORD_FILE))?;
        remove_path(&store.map_directory)?;
        create_private_directory(&store.map_directory, account)?;
        sync_parent(&store.map_directory)?;
    }
    let (boot_path, report_path) = (store.map_directory.join(BOOT_FILE), store.get_report_path());
    let boot_id = fs::read(KERNEL_BOOT_FILE).with_path("read", KERNEL_BOOT_FILE)?;
    let has_rebooted = fs::read(&boot_path).unwrap_or_default() != boot_id;
    // A page can have reached the disk without its entry, and be the only evidence of lost WAL.
    let reads_all_pages = is_new || (has_crashed && has_rebooted);
    let reported_path = fs::read_to_string(&report_path).unwrap_or_default();

    let mut inspection = Inspection::default();
    if reported_path.trim_end() == MAP_DIRECTORY {
        inspection.damage = Some("the disk has lost writes to the page maps".to_owned());
    }
    let recover_segments = |segments: &[Segment]| {
        let mut results = Vec::new();
        for segment in segments.iter().take_while(|_| !cancellation.is_cancelled()) {
            if segment.is_unlogged() {
                remove_path(&segment.map_path)?;
                continue;
            }
            let reads_pages = reads_all_pages || segment.path == reported_path.trim_end();
            results.push((segment.clone(), segment.recover_map(redo_lsn, reads_pages)));
            if segment.map_path.exists() {
                account.take_ownership(&segment.map_path)?;
            }
        }
        Result::Ok(results)
    };
    let segments = (store.list_all_segments()).with_path("list", &store.data_directory)?;
    let results: Result<Vec<_>> = thread::scope(|scope| {
        let chunks = segments.chunks(segments.len() / THREAD_COUNT + 1);
        let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(|| recover_segments(chunk))));
        let results = threads
            .into_iter()
            .map(|thread| thread.join().expect("a check does not panic"));
        results.collect()
    });
    if cancellation.is_cancelled() {
        return Ok(inspection);
    }
    for (segment, result) in results?.into_iter().flatten() {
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
            validate_maps(&store.data_directory, account)?;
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
    if !has_valid_maps(store) {
        return Ok(None);
    }
    // As after a crash of the kernel, no page is then taken on trust.
    remove_path(&store.map_directory.join(BOOT_FILE))?;
    Ok(recover_maps(store, account, redo_lsn, true, &CancellationToken::new())?.damage)
}

/// Returns the description of the damage in `error`, unless the stopped server can do without that file.
fn repair_damage(segment: &Segment, error: GuardError) -> Result<Option<String>> {
    let description = match error {
        GuardError::Damage { description, .. } => description,
        GuardError::Io(cause) => return Err(cause).with_path("check", &segment.data_path),
    };
    if !segment.path.ends_with("_vm") {
        return Ok(Some(description));
    }
    // A table without a visibility map has no all-visible page, until a vacuum creates another.
    tracing::warn!("removing a visibility map: {description}");
    skip_missing(segment.remove_file()).with_path("remove", &segment.data_path)?;
    sync_parent(&segment.data_path).map(|()| None)
}
