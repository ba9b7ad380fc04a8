//! The latest log records of each function, which `clonesafe logs` reads through a gateway.

use std::collections::{HashMap, VecDeque};
use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

use clonesafe_protocol::rpc::{LogRecord, ReadLogsRequest};
use parking_lot::Mutex;

/// Four seconds at the rate limit of one version.
const MAX_BYTES_PER_FUNCTION: usize = 1024 * 1024;
const MAX_FUNCTION_COUNT: usize = 64;

/// It outlives versions, so a function's records survive a rollback.
pub static RECENT_LOGS: LazyLock<Mutex<RecentLogs>> = LazyLock::new(Mutex::default);

#[derive(Default)]
pub struct RecentLogs {
    buffers: HashMap<String, Buffer>,
    last_time_us: u64,
}

#[derive(Default)]
struct Buffer {
    entries: VecDeque<Entry>,
    byte_count: usize,
}

struct Entry {
    record: LogRecord,
    /// Not redacted, so it never leaves the host.
    request_id: Option<Box<str>>,
}

impl Entry {
    fn count_bytes(&self) -> usize {
        let ids = [
            self.request_id.as_deref(),
            self.record.request_id.as_deref(),
        ];
        size_of::<Self>()
            + self.record.text.len()
            + ids.into_iter().flatten().map(str::len).sum::<usize>()
    }

    fn matches_filters(&self, request: &ReadLogsRequest) -> bool {
        (request.version_number.is_none() || request.version_number == self.record.version_number)
            && (request.request_id.is_none()
                || request.request_id.as_deref() == self.request_id.as_deref())
    }
}

impl RecentLogs {
    /// Sets the record's time. Times increase strictly, so that a reader can continue after one.
    pub fn append_record(
        &mut self,
        function_name: &str,
        request_id: Option<&str>,
        mut record: LogRecord,
    ) {
        let now_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
        self.last_time_us = u64::try_from(now_us)
            .unwrap_or(0)
            .max(self.last_time_us + 1);
        record.unix_time_us = self.last_time_us;
        let buffer = self.buffers.entry(function_name.to_owned()).or_default();
        let request_id = request_id.map(Box::from);
        let entry = Entry { record, request_id };
        buffer.byte_count += entry.count_bytes();
        buffer.entries.push_back(entry);
        while buffer.byte_count > MAX_BYTES_PER_FUNCTION
            && let Some(oldest) = buffer.entries.pop_front()
        {
            buffer.byte_count -= oldest.count_bytes();
        }
        if self.buffers.len() > MAX_FUNCTION_COUNT {
            let get_time =
                |buffer: &Buffer| buffer.entries.back().map(|last| last.record.unix_time_us);
            let oldest_time = self.buffers.values().map(get_time).min().flatten();
            self.buffers
                .retain(|_, buffer| get_time(buffer) != oldest_time);
        }
    }

    pub fn read_records(&self, request: &ReadLogsRequest) -> Vec<LogRecord> {
        let Some(Buffer { entries, .. }) = self.buffers.get(&request.function_name) else {
            return Vec::new();
        };
        let start =
            entries.partition_point(|entry| entry.record.unix_time_us <= request.after_unix_us);
        let matches = entries
            .range(start..)
            .filter(|entry| entry.matches_filters(request));
        let latest = matches.rev().take(request.max_count as usize);
        let mut records = Vec::from_iter(latest.map(|entry| entry.record.clone()));
        records.reverse();
        records
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_are_bounded_and_keep_the_latest_records() {
        let mut logs = RecentLogs::default();
        for index in 0..3000 {
            let record = LogRecord {
                text: format!("{index:01000}"),
                ..LogRecord::default()
            };
            logs.append_record("busy", None, record.clone());
            logs.append_record(&index.to_string(), None, record);
        }
        assert_eq!(logs.buffers.len(), MAX_FUNCTION_COUNT);
        let mut request = ReadLogsRequest {
            function_name: "busy".to_owned(),
            max_count: u32::MAX,
            ..ReadLogsRequest::default()
        };
        let records = logs.read_records(&request);
        assert!((900..1050).contains(&records.len()));
        assert!(records.last().unwrap().text.ends_with("2999"));
        request.after_unix_us = records[9].unix_time_us;
        assert_eq!(logs.read_records(&request), records[10..]);
        request.max_count = 2;
        assert_eq!(logs.read_records(&request), records[records.len() - 2..]);
    }
}
