//! `clonesafe audit`

use clonesafe_protocol::api::AuditReport;

use crate::harness::Cluster;
use crate::invoke_api::deploy_echo;

async fn run_audit(cluster: &Cluster, expected_violation_count: u64) -> AuditReport {
    let output = cluster.run_client(&["audit", "--json"]).await;
    let expected_code = i32::from(expected_violation_count > 0);
    assert_eq!(output.exit_code, Some(expected_code), "{output:?}");
    let report: AuditReport = serde_json::from_str(&output.stdout).unwrap();
    assert_eq!(
        report.violation_count, expected_violation_count,
        "{report:?}"
    );
    report
}

#[tokio::test]
async fn audit_finds_a_repeated_value_and_damaged_entries() {
    let cluster = Cluster::start_with_faults(&["skip_unique_values"]).await;
    deploy_echo(&cluster, "echo").await;
    let client = cluster.get_client();
    let payload = r#"{"id": "4111111111111111"}"#;
    client
        .invoke_until_acknowledged("echo", "first", payload)
        .await;
    client
        .invoke_until_acknowledged("echo", "staged", r#""stage-entries""#)
        .await;
    let report = run_audit(&cluster, 0).await;
    assert_eq!((report.request_count, report.entry_count), (2, 2));

    deploy_echo(&cluster, "echo").await;
    client
        .invoke_until_acknowledged("echo", "second", payload)
        .await;
    let expected = r#"requests "first" and "second" of function echo have the same value at /id"#;
    assert_eq!(run_audit(&cluster, 1).await.violations, [expected]);
    for (range, expected) in [
        ("--since=1h", "Audited 3 requests"),
        ("--until=1h", "Audited 0 requests"),
        ("--since=2999-01-01T00:00:00Z", "Audited 0 requests"),
    ] {
        let output = cluster.run_client(&["audit", range]).await;
        assert!(output.stdout.starts_with(expected), "{output:?}");
    }

    let sql = "UPDATE clonesafe.ledger_commits SET entry_count = 1;
        INSERT INTO clonesafe.ledger_commits
        SELECT committed_at, generation, batch_id, first_position + 1, 1, retention_tick,
            function_name, 'orphan'
        FROM clonesafe.ledger_commits";
    cluster
        .connect_database()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    let violations = run_audit(&cluster, 3).await.violations.join("\n");
    assert!(violations.contains("\"staged\"") && violations.contains("\"orphan\""));
}
