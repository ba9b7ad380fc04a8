//! Erased responses, and the erasure of those that have reached their `response_retention`.
//! See journal/decisions/response-erasure.md.

use clonesafe_database::{Database, DatabaseError, parameters};
use clonesafe_protocol::keys::{KeyError, KeyRing};
use clonesafe_protocol::rpc::FunctionVersion;
use tokio::time::Instant;

use crate::CALL_TIMEOUT;

/// Stands for a response that was never stored. A later erasure stores no bytes, and every ciphertext is longer.
pub(crate) type Tombstone = [u8; 8];

/// Decrypts the column `encrypted_response`. Returns `None` if the response is erased.
pub(crate) fn read_response(
    keys: &KeyRing,
    function_name: &str,
    request_id: &str,
    stored: &[u8],
) -> Result<Option<Vec<u8>>, KeyError> {
    let is_ciphertext = stored.len() > size_of::<Tombstone>();
    (is_ciphertext.then(|| keys.decrypt_response(function_name, request_id, stored))).transpose()
}

/// The versions that have a `response_retention`.
#[derive(Default)]
pub(crate) struct ResponseRetention {
    version_ids: Vec<i64>,
    periods_s: Vec<i64>,
}

impl ResponseRetention {
    pub(crate) fn from_versions<'a>(versions: impl Iterator<Item = &'a FunctionVersion>) -> Self {
        let periods = versions.filter_map(|version| {
            let period_s = version.config.as_ref()?.response_retention_s?;
            Some((version.version_id.cast_signed(), i64::from(period_s)))
        });
        let (version_ids, periods_s) = periods.unzip();
        Self {
            version_ids,
            periods_s,
        }
    }

    /// Erases the responses of one tick, and those of further due ticks until `end_time`.
    pub(crate) async fn erase_due_responses(
        &self,
        database: &Database,
        end_time: Instant,
    ) -> Result<(), DatabaseError> {
        let mut has_work = !self.version_ids.is_empty();
        while has_work {
            let sql = "CALL clonesafe.erase_due_responses($1, $2)";
            let parameters = parameters![self.version_ids.clone(), self.periods_s.clone()];
            let rows = database.query_rows(sql, parameters, CALL_TIMEOUT).await?;
            has_work = rows[0].get("has_backlog") && Instant::now() < end_time;
        }
        Ok(())
    }
}
