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
    records: VecDeque<LogRecord>,
    byte_count: usize,
}

fn measure_record(record: &LogRecord) -> usize {
    size_of::<LogRecord>() + record.text.len()
}

impl RecentLogs {
    /// Sets the record's time. Times increase strictly, so that a reader can continue after one.
    pub fn append_record(&mut self, function_name: &str, mut record: LogRecord) {
        let now_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
        self.last_time_us = u64::try_from(now_us)
            .unwrap_or(0)
            .max(self.last_time_us + 1);
        record.unix_time_us = self.last_time_us;
        let buffer = self.buffers.entry(function_name.to_owned()).or_default();
        buffer.byte_count += measure_record(&record);
        buffer.records.push_back(record);
        while buffer.byte_count > MAX_BYTES_PER_FUNCTION
            && let Some(oldest) = buffer.records.pop_front()
        {
            buffer.byte_count -= measure_record(&oldest);
        }
        if self.buffers.len() > MAX_FUNCTION_COUNT {
            let get_time = |buffer: &Buffer| buffer.records.back().map(|last| last.unix_time_us);
            let oldest_time = self.buffers.values().map(get_time).min().flatten();
            self.buffers
                .retain(|_, buffer| get_time(buffer) != oldest_time);
        }
    }

    pub fn read_records(&self, request: &ReadLogsRequest) -> Vec<LogRecord> {
        let Some(Buffer { records, .. }) = self.buffers.get(&request.function_name) else {
            return Vec::new();
        };
        let start = records.partition_point(|record| record.unix_time_us <= request.after_unix_us);
        let start = start.max(records.len().saturating_sub(request.max_count as usize));
        records.range(start..).cloned().collect()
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
            logs.append_record("busy", record.clone());
            logs.append_record(&index.to_string(), record);
        }
        assert_eq!(logs.buffers.len(), MAX_FUNCTION_COUNT);
        let mut request = ReadLogsRequest {
            function_name: "busy".to_owned(),
            after_unix_us: 0,
            max_count: u32::MAX,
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
