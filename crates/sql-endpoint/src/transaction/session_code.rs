//! Finds whether a function's routines can change a session setting. Such a value ends with its
//! invocation, so a worker whose open connection may rely on one gets no further request.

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
const SCAN_SQL: &str = "SELECT 'session' FROM clonesafe_api.classify_code() \
    WHERE class OPERATOR(pg_catalog.=) 'session' LIMIT 1";

/// By function name, the result of the last scan and its start time.
#[derive(Default)]
pub(crate) struct SessionCodeScans(Mutex<HashMap<String, (bool, Instant)>>);

impl Transaction {
    /// Returns true if the scan fails.
    pub(super) async fn has_session_code(&mut self) -> bool {
        let (client, started_at) = (self.remote.client.clone(), Instant::now());
        let scans = &client.session_code_scans.0;
        if let Some((has_code, time)) = scans.lock().get(&self.remote.function_name)
            && time.elapsed() < LIFETIME
        {
            return *has_code;
        }
        let query = vec![create_command(SCAN_SQL)];
        let Ok(response) = self.run_isolated(&Settings::default(), query).await else {
            return true;
        };
        let has_code = list_values(&response.outputs.concat()).next().is_some();
        let mut scans = scans.lock();
        scans.retain(|_, (_, time)| time.elapsed() < LIFETIME);
        scans.insert(self.remote.function_name.clone(), (has_code, started_at));
        has_code
    }
}
