//! Chooses which pages to read next, so that reading takes a bounded part of the disk's bandwidth.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::file_sizes::Measurements;
use super::pages::PAGE_BYTES;

/// A disk can lose a page without a change to its file's metadata.
const UNCHANGED_FILE_INTERVAL: Duration = Duration::from_secs(3600);

/// One read of a file from its start to its end.
struct Pass {
    start_time: Instant,
    change_time: Option<(i64, i64)>,
    /// The redo LSN at the start.
    redo_lsn: u64,
    /// `None` once the pass is complete.
    next_index: Option<u64>,
    /// Whether a page had a version that a later checkpoint makes durable.
    has_recent_page: bool,
}

#[derive(Default)]
pub(super) struct PageSchedule {
    passes: BTreeMap<String, Pass>,
}

impl PageSchedule {
    /// Divides `page_budget` among the files that are due. No large file delays a small one.
    pub(super) fn select_pages(
        &mut self,
        files: &Measurements,
        redo_lsn: u64,
        mut page_budget: u64,
    ) -> Vec<(String, Range<u64>)> {
        self.passes.retain(|path, _| files.contains_key(path));
        let mut unchanged_budget = page_budget;
        let mut ranges = Vec::new();
        for (path, file) in files {
            let page_count = file.size / PAGE_BYTES;
            let is_due = self.passes.get(path).is_none_or(|pass| {
                let has_changed = pass.change_time.is_none()
                    || pass.change_time != file.change_time
                    || (pass.has_recent_page && pass.redo_lsn != redo_lsn);
                let is_old = pass.start_time.elapsed() > UNCHANGED_FILE_INTERVAL;
                // Unchanged files start a few at a time, so that large ones are read sequentially.
                let may_repeat = is_old && unchanged_budget > 0;
                if is_old || (pass.next_index.is_some() && !has_changed) {
                    unchanged_budget = unchanged_budget.saturating_sub(page_count);
                }
                pass.next_index.is_none() && (has_changed || may_repeat)
            });
            if is_due {
                let pass = Pass {
                    start_time: Instant::now(),
                    change_time: file.change_time,
                    redo_lsn,
                    next_index: Some(0),
                    has_recent_page: false,
                };
                self.passes.insert(path.clone(), pass);
            }
            if let Some(index) = self.passes[path].next_index {
                ranges.push((path.clone(), index..page_count.max(index)));
            }
        }
        ranges.sort_by_key(|(_, range)| range.end - range.start);
        let file_counts = (1..=ranges.len() as u64).rev();
        for ((_, range), file_count) in ranges.iter_mut().zip(file_counts) {
            range.end = range
                .end
                .min(range.start + (page_budget / file_count).max(1));
            page_budget = page_budget.saturating_sub(range.end - range.start);
        }
        ranges
    }

    /// Records that the pass over `path` continues at `next_index`, or is complete.
    pub(super) fn advance_pass(&mut self, path: &str, next_index: Option<u64>, is_recent: bool) {
        if let Some(pass) = self.passes.get_mut(path) {
            pass.next_index = next_index;
            pass.has_recent_page |= is_recent;
        }
    }

    /// Makes the file at `path` due.
    pub(super) fn forget_pass(&mut self, path: &str) {
        self.passes.remove(path);
    }

    pub(super) fn is_idle(&self) -> bool {
        self.passes.values().all(|pass| pass.next_index.is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::super::file_sizes::Measurement;
    use super::*;

    fn describe_file(path: &str, page_count: u64, seconds: i64) -> (String, Measurement) {
        let (size, change_time) = (page_count * PAGE_BYTES, Some((seconds, 0)));
        (path.to_owned(), Measurement { size, change_time })
    }

    #[test]
    fn small_file_is_read_at_each_change_while_a_large_one_takes_the_remaining_budget() {
        let mut schedule = PageSchedule::default();
        let mut select_pages = |seconds, redo_lsn| {
            let files = [
                describe_file("large", 1000, 0),
                describe_file("small", 10, seconds),
            ];
            let ranges = schedule.select_pages(&files.into(), redo_lsn, 100);
            for (path, range) in &ranges {
                schedule.advance_pass(path, (path == "large").then_some(range.end), true);
            }
            let bounds = ranges.iter().map(|(_, range)| (range.start, range.end));
            bounds.collect::<Vec<_>>()
        };
        assert_eq!(select_pages(0, 1), [(0, 10), (0, 90)]);
        assert_eq!(select_pages(0, 1), [(90, 190)]);
        assert_eq!(select_pages(1, 1), [(0, 10), (190, 280)]);
        assert_eq!(select_pages(1, 2), [(0, 10), (280, 370)]);
    }
}
