//! Detects table, index, commit log and multixact files that have lost what they once had.
//!
//! PostgreSQL takes a short file for a small table, a page of zeros for an unused one, and an old page
//! for the current one. No checksum covers those, and replay restores only what changed after the last
//! checkpoint. So the agent records the files' sizes and their pages' durable versions. Either may
//! decrease only if the WAL has a record that says so.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use super::context::{Context, DATA_DIRECTORY};
use super::control_data::{ControlData, read_control_data};
use super::file_sizes::{
    Measurements, Record, Sizes, measure_files, read_record, run_in_data_directory, write_record,
};
use super::identity::CONTROL_FILE;
use super::page_lsns::{EMPTIED_FILE_LSN, PageLsns};
use super::page_schedule::PageSchedule;
use super::pages::{PAGE_BYTES, Page, locate_file, parse_relation_path, read_pages};
use super::process_group::ProcessGroup;
use super::visibility_map::{format_map_path, is_map_stale};
use super::wal_files::WalFiles;
use super::wal_search::{REMOVAL_FILTER, WalCursor};
use crate::error::Result;
use crate::files::remove_path;
use crate::writeback::FIRST_USER_FILE_NUMBER;

/// Each round reads at most 32 MiB.
const PAGES_PER_ROUND: u64 = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Damage {
    pub(super) path: String,
    pub(super) description: String,
}

/// What is known about the files during one run of the server.
pub(super) struct FileCheck {
    wal_files: WalFiles,
    control_file: Option<Vec<u8>>,
    control_data: ControlData,
    /// The previous checkpoint's next multixact. The last one's was read after its redo LSN.
    durable_multixact: Option<(u32, u32)>,
    record: Record,
    /// Whether `record` has page versions that are not stored yet.
    has_new_versions: bool,
    /// The sizes whose files were synced.
    synced_sizes: Option<Sizes>,
    largest_sizes: Sizes,
    files: Measurements,
    cursor: WalCursor,
    schedule: PageSchedule,
    /// The index of one unreadable page in each file that has any.
    unreadable_pages: BTreeMap<String, u64>,
    /// The paths of the visibility maps that contradict their tables. They are removed before a start.
    pub(super) stale_maps: BTreeSet<String>,
    /// Collected only before the server starts.
    pub(super) page_lsns: PageLsns,
    is_server_started: bool,
    /// Whether the unreadable pages at the start may all be torn ones, which replay repairs.
    pub(super) has_torn_pages: bool,
}

impl FileCheck {
    /// Reads every page of a stopped server, unless the data is a new copy. Also describes the damage, if there is any, except for
    /// `emptied_files` and, if the data `has_crashed` as a primary, further ones.
    pub(super) async fn check_stopped_server(
        context: &Context,
        mut control_data: ControlData,
        has_crashed: bool,
        emptied_files: PageLsns,
    ) -> Result<(Self, Option<String>)> {
        let wal_files = WalFiles::new(context, &control_data);
        let stored_record = read_record(context).await?;
        let has_record = stored_record.is_some();
        let record = stored_record.unwrap_or_else(|| Record {
            redo_lsn: control_data.redo_lsn,
            ..Record::default()
        });
        let is_backup = wal_files.is_backup(&control_data);
        if is_backup {
            // Replay starts before the control file's checkpoint, so no version is durable yet.
            (control_data.redo_lsn, control_data.oldest_active_xid) = (0, None);
            control_data.next_multixact = None;
        }
        let mut check = Self {
            wal_files,
            control_file: None,
            control_data,
            durable_multixact: None,
            stale_maps: BTreeSet::new(),
            has_new_versions: false,
            synced_sizes: None,
            largest_sizes: record.sizes.clone(),
            files: measure_files(context).await?,
            cursor: WalCursor::new(record.redo_lsn),
            record,
            schedule: PageSchedule::default(),
            unreadable_pages: BTreeMap::new(),
            page_lsns: emptied_files,
            is_server_started: false,
            has_torn_pages: false,
        };
        // No page could be compared, and the primary could remove the WAL that the copy needs meanwhile.
        if is_backup && !has_record {
            check.has_torn_pages = true;
            return Ok((check, None));
        }
        // Only a page that is gone needs the result, but a later search would delay an election.
        if has_record && let Err(error) = check.update_removals(context, true).await {
            tracing::warn!(%error, "cannot search the WAL");
        }
        check.exclude_emptied_files(context, has_crashed);
        // A file that has just changed would be due again and again.
        let files = check.files.values_mut();
        files.for_each(|file| _ = file.change_time.get_or_insert_default());
        loop {
            let damage = check.find_damage(context).await?;
            if damage.is_some() || check.schedule.is_idle() {
                check.has_torn_pages = check
                    .are_unreadable_pages_torn(context)
                    .await
                    .unwrap_or(true);
                // A table without a map has no all-visible page, until a vacuum creates another.
                for path in std::mem::take(&mut check.stale_maps) {
                    tracing::warn!(path, "removing a visibility map that contradicts its table");
                    remove_path(&context.get_path(DATA_DIRECTORY).join(path))?;
                }
                return Ok((check, damage.map(|damage| damage.description)));
            }
        }
    }

    /// A crash can lose the record of the abort or drop that removed a file. Such files are left to
    /// the catalog, apart from the catalog's own.
    fn exclude_emptied_files(&mut self, context: &Context, has_crashed: bool) {
        for (path, size) in self.largest_sizes.iter().filter(|_| has_crashed) {
            let is_user_file = parse_relation_path(path).is_some_and(|[_, database_id, number]| {
                database_id != 0 && database_id.max(number) >= FIRST_USER_FILE_NUMBER
            });
            if is_user_file
                && *size > 0
                && self.files.get(path).is_none_or(|file| file.size == 0)
                && self.record.removals.count_kept_pages(path) > 0
                && !is_unlogged(context, path)
            {
                self.page_lsns.insert(path.clone(), EMPTIED_FILE_LSN);
            }
        }
        for path in self.page_lsns.keys() {
            self.largest_sizes.remove(path);
            self.record.sizes.remove(path);
            self.record.page_versions.remove(path);
        }
    }

    /// Only a page that changed after the checkpoint, or while it was copied, can be torn.
    async fn are_unreadable_pages_torn(&self, context: &Context) -> Result<bool> {
        let is_backup = self.wal_files.is_backup(&self.control_data);
        for (path, index) in self.unreadable_pages.iter().filter(|_| !is_backup) {
            let Some([tablespace_id, database_id, number]) = parse_relation_path(path) else {
                return Ok(false);
            };
            let filter = [
                "blkref",
                &format!("--relation={tablespace_id}/{database_id}/{number}"),
                &format!("--block={}", locate_file(path).1 + index),
                "--limit=1",
            ];
            let mut cursor = WalCursor::new(self.control_data.redo_lsn);
            let search = cursor.search_records(context, &self.wal_files, &filter, true);
            if search.await?.is_some_and(|records| records.is_empty()) {
                return Ok(false);
            }
        }
        Ok(!self.unreadable_pages.is_empty())
    }

    /// Returns whether the data belongs to a primary that has not shut down.
    pub(super) fn is_primary(&self) -> bool {
        self.control_data.is_crashed_primary
    }

    pub(super) fn get_redo_lsn(&self) -> u64 {
        self.control_data.redo_lsn
    }

    pub(super) fn count_files(&self) -> usize {
        self.files.len()
    }

    /// Reads the pages that were unreadable again, and describes one that still is.
    pub(super) async fn find_unreadable_page(
        &mut self,
        context: &Context,
    ) -> Result<Option<String>> {
        while let Some((path, index)) = self.unreadable_pages.first_key_value() {
            let ranges = vec![(path.clone(), *index..index + 1)];
            if self.read_ranges(context, ranges).await?[0].2 == [Page::Unreadable] {
                return Ok(Some(format!("page {index} of {DATA_DIRECTORY}/{path}")));
            }
            self.unreadable_pages.pop_first();
        }
        Ok(None)
    }

    /// Checks all sizes and some pages of a consistent server, and describes the first damage. The
    /// next round reads a damaged page again.
    pub(super) async fn run_round(&mut self, context: &Context) -> Result<Option<Damage>> {
        self.is_server_started = true;
        // Read first, so that the WAL from its redo LSN explains whatever shrinks after the measurement.
        let control_file = fs::read(context.get_path(CONTROL_FILE)).ok();
        if control_file != self.control_file {
            let control_data = read_control_data(context).await?;
            if control_data.redo_lsn > self.control_data.redo_lsn {
                self.durable_multixact = self.control_data.next_multixact;
            }
            self.control_data = control_data;
            self.control_file = control_file;
        }
        self.files = measure_files(context).await?;
        for (path, file) in &self.files {
            let largest_size = self.largest_sizes.entry(path.clone()).or_default();
            *largest_size = file.size.max(*largest_size);
        }
        self.find_damage(context).await
    }

    /// Stores what a round without damage has found, after each checkpoint and if `is_final`.
    pub(super) async fn update_record(&mut self, context: &Context, is_final: bool) -> Result<()> {
        let redo_lsn = self.control_data.redo_lsn;
        let is_due = is_final || self.synced_sizes.is_none() || redo_lsn != self.record.redo_lsn;
        self.update_removals(context, is_due).await?;
        if is_due {
            self.apply_removals();
            let sizes = self.files.iter();
            self.largest_sizes = sizes
                .map(|(path, file)| (path.clone(), file.size))
                .collect();
            // A crash can lose the record of the abort that removes a new file. Until the file has a
            // durable page, replay restores all of it.
            let (record, mut sizes) = (&mut self.record, self.largest_sizes.clone());
            sizes.retain(|path, _| {
                let mut versions = record.page_versions.get(path).into_iter().flatten();
                record.sizes.is_empty()
                    || record.sizes.contains_key(path)
                    || versions.any(|version| *version > 0)
            });
            (record.redo_lsn, record.sizes) = (redo_lsn, sizes);
            self.store_record(context).await
        } else if self.has_new_versions && self.schedule.is_idle() {
            self.store_record(context).await
        } else {
            Ok(())
        }
    }

    /// Lets the next start find a file that is shorter than it was at any time since the checkpoint.
    pub(super) async fn record_largest_sizes(&mut self, context: &Context) -> Result<()> {
        self.record.sizes.clone_from(&self.largest_sizes);
        self.store_record(context).await
    }

    async fn store_record(&mut self, context: &Context) -> Result<()> {
        // After a failure, the next round syncs every file and writes the record.
        let synced_sizes = self.synced_sizes.take().unwrap_or_default();
        let mut record = self.record.clone();
        // An index build bypasses checkpoints, so its pages are durable only after the sync for their size.
        (record.page_versions).retain(|path, _| record.sizes.contains_key(path));
        write_record(context, record, synced_sizes).await?;
        (self.synced_sizes, self.has_new_versions) = (Some(self.record.sizes.clone()), false);
        Ok(())
    }

    /// Forgets the versions of removed pages, and then the removals that cannot recur.
    fn apply_removals(&mut self) {
        let Record {
            page_versions,
            removals,
            ..
        } = &mut self.record;
        page_versions.retain(|path, versions| {
            let kept_count = usize::try_from(removals.count_kept_pages(path)).unwrap_or(usize::MAX);
            if kept_count < versions.len() {
                versions.truncate(kept_count);
                self.schedule.forget_pass(path);
            }
            self.files.contains_key(path)
        });
        removals.forget_completed(self.control_data.redo_lsn, |relation| {
            let files = self.files.range(relation.to_owned()..);
            files
                .take_while(|(path, _)| locate_file(path).0 == relation)
                .any(|(_, file)| file.size > 0)
        });
    }

    async fn update_removals(&mut self, context: &Context, is_forced: bool) -> Result<()> {
        let (cursor, wal_files) = (&mut self.cursor, &self.wal_files);
        let search = cursor.search_records(context, wal_files, &REMOVAL_FILTER, is_forced);
        if let Some(descriptions) = search.await? {
            let record = &mut self.record;
            record.removals.add_records(&descriptions, record.redo_lsn);
            return Ok(());
        }
        tracing::warn!("cannot check the data files, because the WAL since their record is gone");
        let redo_lsn = self.control_data.redo_lsn.max(self.record.redo_lsn);
        self.record = Record {
            redo_lsn,
            ..Record::default()
        };
        self.largest_sizes.clear();
        (self.cursor, self.schedule) = (WalCursor::new(redo_lsn), PageSchedule::default());
        self.synced_sizes = None;
        Ok(())
    }

    async fn find_damage(&mut self, context: &Context) -> Result<Option<Damage>> {
        let redo_lsn = self.control_data.redo_lsn;
        let ranges = (self.schedule).select_pages(&self.files, redo_lsn, PAGES_PER_ROUND);
        let results = self.read_ranges(context, ranges).await?;
        let describe_damage = |check: &Self| {
            let mut results = results.iter();
            check.find_short_file(context).or_else(|| {
                results.find_map(|(path, range, pages)| {
                    check.find_old_page(context, path, range.start, pages)
                })
            })
        };
        if describe_damage(self).is_some() {
            self.update_removals(context, true).await?;
        }
        // A primary removes the files of an aborted transaction before it flushes that record.
        if self.is_server_started && self.is_primary() && describe_damage(self).is_some() {
            flush_wal(context).await;
            self.update_removals(context, true).await?;
        }
        if let Some(damage) = describe_damage(self) {
            return Ok(Some(damage));
        }
        let control_data = self.control_data;
        let find_stale_maps = move |directory: &Path| {
            let mut paths = Vec::new();
            for (path, range, pages) in &results {
                if is_map_stale(directory, path, range.start, pages, &control_data)? {
                    paths.push(format_map_path(path));
                }
            }
            Ok((results, paths))
        };
        let (results, paths) = run_in_data_directory(context, find_stale_maps).await?;
        self.stale_maps.extend(paths);
        for (path, range, pages) in results {
            self.record_pages(&path, range, &pages);
        }
        Ok(None)
    }

    async fn read_ranges(
        &self,
        context: &Context,
        ranges: Vec<(String, Range<u64>)>,
    ) -> Result<Vec<(String, Range<u64>, Vec<Page>)>> {
        let (control_data, multixact) = (self.control_data, self.durable_multixact);
        run_in_data_directory(context, move |directory| {
            let read_range = |(path, range): (String, Range<u64>)| {
                let pages = read_pages(directory, &path, range.clone(), &control_data, multixact)?;
                Ok((path, range, pages))
            };
            ranges.into_iter().map(read_range).collect()
        })
        .await
    }

    fn find_short_file(&self, context: &Context) -> Option<Damage> {
        self.largest_sizes.iter().find_map(|(path, largest_size)| {
            let size = self.files.get(path).map_or(0, |file| file.size);
            let is_short = size < *largest_size
                && size / PAGE_BYTES < self.record.removals.count_kept_pages(path)
                && !is_unlogged(context, path);
            is_short.then(|| Damage {
                path: path.clone(),
                description: format!(
                    "{DATA_DIRECTORY}/{path} has {size} bytes instead of {largest_size}"
                ),
            })
        })
    }

    fn find_old_page(
        &self,
        context: &Context,
        path: &str,
        first_index: u64,
        pages: &[Page],
    ) -> Option<Damage> {
        let versions = self.record.page_versions.get(path)?;
        let versions = versions.get(usize::try_from(first_index).ok()?..)?;
        let indexes = first_index..self.record.removals.count_kept_pages(path);
        let (index, _) = indexes.zip(pages.iter().zip(versions)).find(
            |(_, (page, minimum))| matches!(page, Page::Readable { version, .. } if version < minimum),
        )?;
        (!is_unlogged(context, path)).then(|| Damage {
            path: path.to_owned(),
            description: format!(
                "page {index} of {DATA_DIRECTORY}/{path} is zeroed, or older than it was"
            ),
        })
    }

    fn record_pages(&mut self, path: &str, range: Range<u64>, pages: &[Page]) {
        let versions = self.record.page_versions.entry(path.to_owned());
        let versions = versions.or_default();
        let is_relation = parse_relation_path(path).is_some();
        let mut has_recent_page = false;
        for (index, page) in range.clone().zip(pages) {
            let Page::Readable {
                version,
                durable_version,
                may_precede_wal,
                ..
            } = *page
            else {
                self.unreadable_pages.insert(path.to_owned(), index);
                continue;
            };
            has_recent_page |= version > durable_version;
            if is_relation
                && version > durable_version
                && !may_precede_wal
                && !self.is_server_started
            {
                let highest_lsn = self.page_lsns.entry(path.to_owned()).or_default();
                *highest_lsn = version.max(*highest_lsn);
            }
            let index = usize::try_from(index).expect("a 64-bit machine");
            versions.resize(versions.len().max(index + 1), 0);
            self.has_new_versions |= durable_version > versions[index];
            versions[index] = versions[index].max(durable_version);
        }
        let page_count = self.files[path].size / PAGE_BYTES;
        let next_index = Some(range.end).filter(|index| *index < page_count);
        (self.schedule).advance_pass(path, next_index, has_recent_page);
    }
}

/// Fails on a primary whose catalog is damaged.
async fn flush_wal(context: &Context) {
    let mut command = context.create_client_command("psql", context.member_index);
    command.args(["-Xq", "--command=SET synchronous_commit = local"]);
    command.arg("--command=SELECT pg_logical_emit_message(true, 'clonesafe', '')");
    let flush = ProcessGroup::run_command("psql", command);
    let _ = tokio::time::timeout(FLUSH_TIMEOUT, flush).await;
}

/// An unlogged index is built before its initialization fork, so a record can have it.
fn is_unlogged(context: &Context, path: &str) -> bool {
    let relation = locate_file(path).0;
    let fork_path = format!("{DATA_DIRECTORY}/{relation}_init");
    context.get_path(&fork_path).exists()
}
