//! The audit of a ledger with seeded violations.

use std::sync::atomic::Ordering;
use std::time::Duration;

use clonesafe_database::parameters;
use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::rpc::{CommittedEntry, CommittedRequest, StoredResponse};

use crate::cluster::{Cluster, TestResult};

/// Each pair of requests shares a worker, and the IDs differ only beyond the precision of `f64`.
fn create_requests(version_ids: [u64; 2]) -> Vec<CommittedRequest> {
    let create_request = |index: u64| {
        let generation = index / 2;
        let create_entry = |entry_index| CommittedEntry {
            entry_index,
            generation,
        };
        CommittedRequest {
            function_name: "echo".to_owned(),
            request_id: format!("r{index}"),
            response: Some(StoredResponse {
                generation,
                version_id: version_ids[usize::from(index >= 1000)],
                is_cold_start: index.is_multiple_of(2),
                body: format!(r#"{{"id": 4111{index:030}, "constant": 1}}"#).into(),
                ..StoredResponse::default()
            }),
            committed_at_unix_ms: 1,
            entry_count: 2,
            entries: (0..2).map(create_entry).collect(),
        }
    };
    (0..2500).map(create_request).collect()
}

async fn audit_requests(
    cluster: &Cluster,
    requests: Vec<CommittedRequest>,
) -> TestResult<AuditReport> {
    *cluster.ledger.scanned_requests.lock() = requests;
    let response = cluster
        .gateway
        .create_post_request("/v1/audit")
        .send()
        .await?;
    Ok(response.error_for_status()?.json().await?)
}

#[tokio::test]
async fn audit_finds_each_seeded_violation() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    cluster.gateway.publish_version("echo").await?;
    let versions = cluster.database.list_versions("echo").await?;
    let version_ids = [0, 1].map(|index| versions[index].version.version_id);
    let report = audit_requests(&cluster, create_requests(version_ids)).await?;
    assert_eq!((report.violation_count, report.request_count), (0, 2500));
    assert_eq!((report.worker_count, report.entry_count), (1250, 5000));

    type Change<'a> = &'a dyn Fn(&mut CommittedRequest, &mut StoredResponse);
    let cases: [(Change, &str); 10] = [
        (
            &|_, response| {
                response.body = format!(r#"{{"score": NaN, "\u0069d":4111{:030}}}"#, 3).into()
            },
            "have the same value at /id",
        ),
        (
            &|_, response| response.body = "{,}".into(),
            "not valid JSON",
        ),
        (
            &|_, response| response.body = format!(r#"{{"id":4111{:030}}}"#, 3).into(),
            r#"requests "r3" and "r2499" of function echo have the same value at /id"#,
        ),
        (
            &|_, response| response.version_id = version_ids[0],
            "another version",
        ),
        (
            &|_, response| response.is_cold_start = true,
            "another cold start",
        ),
        (
            &|request, _| request.function_name = "other".into(),
            "not a version",
        ),
        (&|request, _| request.entry_count = 3, "count or index"),
        (
            &|request, _| request.entries[1].entry_index = 0,
            "count or index",
        ),
        (
            &|request, _| request.entries[1].generation = 7,
            "another generation",
        ),
        (
            &|request, response| {
                (request.entry_count, request.entries, response.generation) = (0, vec![], 600)
            },
            "max_invocations_per_worker",
        ),
    ];
    for (change, text) in cases {
        let mut requests = create_requests(version_ids);
        let mut response = requests[2499].response.take().unwrap();
        change(&mut requests[2499], &mut response);
        requests[2499].response = Some(response);
        let report = audit_requests(&cluster, requests.clone()).await?;
        assert_eq!(report.violation_count, 1, "{report:?}");
        assert!(report.violations[0].contains(text), "{report:?}");

        (cluster.ledger.expiring_request_count).store(2499, Ordering::SeqCst);
        let report = audit_requests(&cluster, requests).await?;
        let counts = (report.violation_count, report.violations.len());
        assert_eq!(counts, (1, 1), "an expiry after the first scan hid: {text}");
    }

    let sql = "INSERT INTO clonesafe.ledger_entries VALUES ('echo', 'orphan', 0, 1, '{}', now())";
    (cluster
        .database
        .query_rows(sql, parameters![], Duration::from_secs(30)))
    .await?;
    let report = audit_requests(&cluster, Vec::new()).await?;
    assert_eq!(report.violation_count, 1);
    assert!(report.violations[0].contains("orphan"), "{report:?}");
    Ok(())
}

#[tokio::test]
async fn audit_allows_a_value_in_another_cell_after_the_retention_period() -> TestResult {
    const PERIOD_MS: u64 = 7 * 86_400_000;
    let cluster = Cluster::start_nodes(1).await?;
    let version_id = cluster.database.list_versions("echo").await?[0]
        .version
        .version_id;
    for (cell_index, times_ms, expected_count) in [
        (1_u64, [1, PERIOD_MS + 1], 0),
        (1, [1, PERIOD_MS], 1),
        (0, [1, PERIOD_MS + 1], 1),
        (1, [0, PERIOD_MS + 1], 1),
    ] {
        let first = create_requests([version_id; 2]).remove(0);
        let mut requests = vec![first; 2];
        for (request, time_ms) in std::iter::zip(&mut requests, times_ms) {
            (request.entry_count, request.entries) = (0, Vec::new());
            request.committed_at_unix_ms = time_ms;
        }
        requests[1].request_id = "reuse".to_owned();
        requests[1].response.get_or_insert_default().generation = cell_index << 56 | 1;
        let report = audit_requests(&cluster, requests).await?;
        assert_eq!(report.violation_count, expected_count, "{report:?}");
        assert!(
            report
                .violations
                .iter()
                .all(|text| text.contains("same value"))
        );
    }
    Ok(())
}
