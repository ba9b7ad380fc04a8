//! `clonesafe audit`

use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::time::convert_from_unix_ms;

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

    let query = "SELECT floor(extract(epoch FROM max(committed_at)) * 1000)::bigint FROM clonesafe.requests";
    let second_time = convert_from_unix_ms(cluster.query_count(query).await.cast_unsigned());
    let [since, until] = ["since", "until"]
        .map(|name| format!("--{name}={}", humantime::format_rfc3339_millis(second_time)));
    for (range, expected_count) in [(&*since, 1), (&until, 2), ("--until=1h", 0)] {
        let report: AuditReport = cluster.run_json_command(&format!("audit {range}")).await;
        assert_eq!(report.request_count, expected_count, "{range}");
    }
    let output = cluster.run_client(&["audit", &since, "--until=1h"]).await;
    output.assert_failure("--since must precede --until");

    let sql = "UPDATE clonesafe.ledger_entries SET request_id = 'orphan' WHERE entry_index = 1";
    cluster
        .connect_database()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    let violations = run_audit(&cluster, 3).await.violations.join("\n");
    assert!(violations.contains("\"staged\"") && violations.contains("\"orphan\""));
    cluster
        .run_client(&["audit", &since])
        .await
        .assert_success();
}
