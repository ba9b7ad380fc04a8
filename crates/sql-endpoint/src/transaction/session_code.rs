//! Finds whether a function's code can change a session setting or take a session lock. Those end with
//! their invocation, so a worker whose open connection may rely on one gets no further request.

use std::collections::HashMap;
use std::time::Duration;

use clonesafe_protocol::postgres::create_command;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Transaction;
use crate::literals::list_values;
use crate::settings::Settings;

/// Bounds both the rate of a host's scans of a schema, and the time until it sees a migration.
const LIFETIME: Duration = Duration::from_secs(1);
const SETTING_SCAN_SQL: &str = "SELECT 'session' FROM clonesafe_api.classify_code() \
    WHERE class OPERATOR(pg_catalog.=) 'session' LIMIT 1";
const LOCK_SCAN_SQL: &str = "SELECT clonesafe_api.find_lock_free_version()";
const LOCK_CHECK_SQL: &str = "SELECT clonesafe_api.check_last_block()";
/// Parts of the names of the built-in functions that take a session lock or execute their argument, and
/// the prefix of an identifier with escapes.
const LOCK_SOURCE_NAMES: [&str; 5] = [
    "advisory_lock",
    "query_to_xml",
    "ts_stat",
    "ts_rewrite",
    "u&\"",
];

#[derive(Clone, Copy)]
struct Scan {
    has_session_code: bool,
    /// The result of `clonesafe_api.find_lock_free_version`.
    lock_free_version: Option<i64>,
    started_at: Instant,
}

/// By function name, the last scan.
#[derive(Default)]
pub(crate) struct SessionCodeScans(Mutex<HashMap<String, Scan>>);

/// Returns whether the query `text` may take a session lock without stored code.
pub(super) fn names_lock_source(text: &[u8]) -> bool {
    let text = String::from_utf8_lossy(text).to_ascii_lowercase();
    LOCK_SOURCE_NAMES.iter().any(|name| text.contains(name))
}

impl Transaction {
    /// Returns true if the scan fails.
    pub(super) async fn has_session_code(&mut self) -> bool {
        if let Some(scan) = self.find_current_scan() {
            return scan.has_session_code;
        }
        let started_at = Instant::now();
        let queries = [SETTING_SCAN_SQL, LOCK_SCAN_SQL].map(create_command);
        let Ok(response) = self
            .run_isolated(&Settings::default(), queries.into())
            .await
        else {
            return true;
        };
        let get_value = |index: usize| list_values(response.outputs.get(index)?).next();
        let scan = Scan {
            has_session_code: get_value(0).is_some(),
            lock_free_version: get_value(1).and_then(|value| value.parse().ok()),
            started_at,
        };
        let mut scans = self.remote.client.session_code_scans.0.lock();
        scans.retain(|_, scan| scan.started_at.elapsed() < LIFETIME);
        scans.insert(self.remote.function_name.clone(), scan);
        scan.has_session_code
    }

    /// Queues the refusal of a session lock. That reads `pg_locks`, whose cost grows with the number of
    /// open transactions, so it is skipped if neither a statement nor stored code can have taken one.
    pub(super) fn queue_session_lock_check(&mut self) {
        let scan = self.find_current_scan().filter(|_| !self.has_lock_source);
        self.queue_command(match scan.and_then(|scan| scan.lock_free_version) {
            Some(version) => format!(
                "{LOCK_CHECK_SQL} WHERE clonesafe_api.get_code_version() OPERATOR(pg_catalog.<>) '{version}'"
            ),
            None => LOCK_CHECK_SQL.to_owned(),
        });
    }

    fn find_current_scan(&self) -> Option<Scan> {
        let scans = self.remote.client.session_code_scans.0.lock();
        let scan = scans.get(&self.remote.function_name).copied();
        scan.filter(|scan| scan.started_at.elapsed() < LIFETIME)
    }
}
