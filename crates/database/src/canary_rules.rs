//! The rules that roll a canary back. `39_canary_rules.sql` explains them.

use std::collections::HashSet;

use clonesafe_protocol::canary::{CanaryObservation, CanaryRule, ObservationState, RequestCounts};
use clonesafe_protocol::rpc::FunctionVersion;

use crate::timeouts::{FAILOVER_TIMEOUT, READ_TIMEOUT};
use crate::{Database, DatabaseError, Mutation, Row, parameters};

const REPORT_MUTATIONS: [Mutation; 2] = [
    Mutation {
        fault_name: "apply_superseded_canary_rule",
        original: "traffic_ticket = ticket",
        replacement: "true",
    },
    Mutation {
        fault_name: "count_repeated_canary_errors",
        original: "(canary_hashes || current_hashes || error_hashes)[:max_hash_count]",
        replacement: "error_hashes",
    },
];

/// What one gateway process has seen under one rule.
#[derive(Clone)]
pub struct CanaryReport {
    /// Random.
    pub reporter_id: i64,
    pub canary: VersionReport,
    pub current: VersionReport,
}

#[derive(Clone, Default)]
pub struct VersionReport {
    /// Includes those of earlier reports.
    pub success_count: u64,
    /// May leave out those of earlier reports.
    pub failed_id_hashes: HashSet<i64>,
}

impl Database {
    /// The rule applies once [`Self::set_traffic`] has made `version` the canary with the same `ticket`.
    pub async fn store_canary_rule(
        &self,
        ticket: u64,
        version: &FunctionVersion,
        rule: CanaryRule,
    ) -> Result<(), DatabaseError> {
        let parameters = parameters![
            ticket.cast_signed(),
            version.function_name.clone(),
            version.number.cast_signed(),
            rule.duration_s.cast_signed(),
            rule.max_error_increase,
        ];
        let call = self.call_procedure("clonesafe.store_canary_rule", parameters, FAILOVER_TIMEOUT);
        call.await.map(drop)
    }

    /// Returns whether this call has rolled the canary back.
    pub async fn report_canary_requests(
        &self,
        ticket: u64,
        report: &CanaryReport,
    ) -> Result<bool, DatabaseError> {
        let procedure = self
            .resolve_procedure("report_canary_requests", &REPORT_MUTATIONS)
            .await?;
        let versions = [&report.canary, &report.current];
        let success_totals = versions.map(|version| version.success_count.cast_signed());
        let [canary_hashes, current_hashes] =
            versions.map(|version| Vec::from_iter(version.failed_id_hashes.iter().copied()));
        let parameters = parameters![
            ticket.cast_signed(),
            report.reporter_id,
            success_totals.to_vec(),
            canary_hashes,
            current_hashes
        ];
        let call = self.call_procedure(&procedure, parameters, FAILOVER_TIMEOUT);
        Ok(call.await?.get("has_rolled_back"))
    }

    /// Returns the observation of the function's last traffic change, unless a revocation has ended it.
    pub async fn find_canary_observation(
        &self,
        function_name: &str,
    ) -> Result<Option<CanaryObservation>, DatabaseError> {
        let sql = "SELECT ticket, version_number, state, canary_request_count, canary_error_count,
                current_request_count, current_error_count
            FROM clonesafe.canary_rules JOIN clonesafe.functions USING (function_name)
            WHERE function_name = $1 AND traffic_ticket = ticket
                AND (state <> 'observing' OR canary_version_id IS NOT NULL)";
        let rows = self.query_rows(sql, parameters![function_name.to_owned()], READ_TIMEOUT);
        Ok(rows.await?.first().map(parse_observation))
    }
}

fn parse_observation(row: &Row) -> CanaryObservation {
    let get_number = |column_name: &str| row.get::<_, i64>(column_name).cast_unsigned();
    let [canary, current] = ["canary", "current"].map(|prefix| RequestCounts {
        request_count: get_number(&format!("{prefix}_request_count")),
        error_count: get_number(&format!("{prefix}_error_count")),
    });
    CanaryObservation {
        id: get_number("ticket"),
        version: row.get::<_, i32>("version_number").cast_unsigned(),
        state: match row.get("state") {
            "observing" => ObservationState::Observing,
            "passed" => ObservationState::Passed,
            "too_few_requests" => ObservationState::TooFewRequests,
            _ => ObservationState::RolledBack,
        },
        canary,
        current,
    }
}
