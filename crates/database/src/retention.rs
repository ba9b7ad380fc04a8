//! The period for which request IDs are remembered.

use std::time::{Duration, Instant};

use crate::{Database, DatabaseError, parameters};

const CALL_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Debug, PartialEq, Eq)]
pub enum RetentionOutcome {
    Applied,
    /// A command that started later has set another period.
    Superseded,
    /// The period is below `current_period_s`, and `may_shorten` is false.
    Shorter {
        current_period_s: i32,
    },
}

impl Database {
    pub async fn get_retention_period_s(&self) -> Result<i32, DatabaseError> {
        let sql = "SELECT period_s FROM clonesafe.retention";
        Ok(self.query_rows(sql, parameters![], CALL_TIMEOUT).await?[0].get(0))
    }

    /// Once this has applied, nothing is deleted under the previous period. `start_time` orders the
    /// commands.
    pub async fn set_retention_period_s(
        &self,
        period_s: i32,
        may_shorten: bool,
        start_time: Instant,
    ) -> Result<RetentionOutcome, DatabaseError> {
        let start_time_us = self.convert_to_unix_us(start_time).await?;
        let parameters = parameters![period_s, may_shorten, start_time_us];
        let procedure = "clonesafe.set_retention_period_in_order";
        let row = self
            .call_procedure(procedure, parameters, CALL_TIMEOUT)
            .await?;
        Ok(match row.get("outcome") {
            "applied" => RetentionOutcome::Applied,
            "superseded" => RetentionOutcome::Superseded,
            _ => RetentionOutcome::Shorter {
                current_period_s: row.get("previous_period_s"),
            },
        })
    }
}
