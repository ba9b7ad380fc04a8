//! Collects a function's recent log records from the hosts.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_invoke::Cell;
use clonesafe_invoke::routing::Host;
use clonesafe_protocol::diagnostics::LogLine;
use clonesafe_protocol::identifiers::format_worker_id;
use clonesafe_protocol::rpc::{LogRecord, ReadLogsRequest};
use futures::{StreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

pub const MAX_LINE_COUNT: u32 = 10_000;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_CALLS: usize = 64;

pub struct LogReader {
    cells: Vec<Arc<Cell>>,
    /// Has the function and the filters.
    query: ReadLogsRequest,
    /// The time of the last record from each host, by that host's clock.
    cursors: HashMap<String, u64>,
}

impl LogReader {
    pub fn new(cells: Vec<Arc<Cell>>, query: ReadLogsRequest) -> Self {
        Self {
            cells,
            query,
            cursors: HashMap::new(),
        }
    }

    /// Sends the last `line_count` lines and, if `follows`, later ones until `lines` closes.
    pub async fn send_lines(
        mut self,
        line_count: u32,
        follows: bool,
        lines: mpsc::Sender<LogLine>,
    ) {
        let mut max_count = line_count;
        loop {
            for line in self.collect_lines(max_count).await {
                if lines.send(line).await.is_err() {
                    return;
                }
            }
            if !follows {
                return;
            }
            max_count = MAX_LINE_COUNT;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the latest new lines in the order of their time. A host that does not answer keeps
    /// its cursor.
    async fn collect_lines(&mut self, max_count: u32) -> Vec<LogLine> {
        let hosts = (self.cells.iter()).flat_map(|cell| cell.routing.list_live_hosts());
        let calls = hosts.filter(|host| host.is_responsive()).map(|host| {
            let request = ReadLogsRequest {
                after_unix_us: self.cursors.get(host.get_id()).copied().unwrap_or(0),
                // The cursor needs one record.
                max_count: max_count.max(1),
                ..self.query.clone()
            };
            read_records(host, request)
        });
        let mut results =
            stream::iter(Vec::from_iter(calls)).buffer_unordered(MAX_CONCURRENT_CALLS);
        let mut lines = Vec::new();
        while let Some((host, mut records)) = results.next().await {
            let Some(last) = records.last() else {
                continue;
            };
            self.cursors
                .insert(host.get_id().to_owned(), last.unix_time_us);
            if self.query.version_number.is_some() || self.query.request_id.is_some() {
                // A host of release 0.2.0 ignores the filters.
                records.retain(|record| record.version_number.is_some());
            }
            lines.extend(records.into_iter().map(|record| LogLine {
                unix_time_us: record.unix_time_us,
                host: host.get_id().to_owned(),
                worker_id: record.generation.map(format_worker_id),
                version: record.version_number,
                request_id: record.request_id,
                is_from_host: record.is_from_host,
                text: record.text,
            }));
            lines.sort_by_key(|line| line.unix_time_us);
            lines.drain(..lines.len().saturating_sub(max_count as usize));
        }
        lines
    }
}

async fn read_records(host: Arc<Host>, request: ReadLogsRequest) -> (Arc<Host>, Vec<LogRecord>) {
    let result = timeout(CALL_TIMEOUT, host.create_client().read_logs(request)).await;
    let response = result.ok().and_then(Result::ok);
    (
        host,
        response.map_or(Vec::new(), |response| response.into_inner().records),
    )
}
