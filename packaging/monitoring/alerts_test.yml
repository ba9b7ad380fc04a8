# promtool test rules alerts_test.yml
#
# Each test has 30 healthy minutes and then a fault. Its alert must fire only after the fault.
rule_files:
  - alerts.yml

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="clonesafe",role="gateway"}', values: '1x29 0x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeUnmonitored}
      - eval_time: 50m
        alertname: ClonesafeUnmonitored
        exp_alerts:
          - exp_labels: {severity: "critical"}
            exp_annotations:
              summary: "Prometheus reaches no gateway"
              runbook: docs/runbooks.md#clonesafeunmonitored

  - interval: 1m
    input_series:
      - {series: 'up{job="clonesafe",role="lease",instance="a"}', values: '1x29 1x60'}
      - {series: 'up{job="clonesafe",role="lease",instance="b"}', values: '1x29 stale'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeReplicaLost}
      - eval_time: 50m
        alertname: ClonesafeReplicaLost
        exp_alerts:
          - exp_labels: {severity: "warning", role: "lease"}
            exp_annotations:
              summary: "Fewer lease nodes answer than within the last hour"
              runbook: docs/runbooks.md#clonesafereplicalost

  - interval: 1m
    input_series:
      - {series: 'clonesafe_healthy{role="ledger",instance="a"}', values: '1x29 0x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeNodeUnhealthy}
      - eval_time: 50m
        alertname: ClonesafeNodeUnhealthy
        exp_alerts:
          - exp_labels: {severity: "warning", role: "ledger", instance: "a"}
            exp_annotations:
              summary: "ledger a fails its health check"
              runbook: docs/runbooks.md#clonesafenodeunhealthy

  - interval: 1m
    input_series:
      - {series: 'clonesafe_database_up{instance="a"}', values: '1x29 0 stale'}
      - {series: 'clonesafe_database_up{instance="b"}', values: '0x20 stale'}
      - {series: 'clonesafe_database_up{instance="c"}', values: '1x20 stale'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeDatabaseDown}
      - eval_time: 50m
        alertname: ClonesafeDatabaseDown
        exp_alerts:
          - exp_labels: {severity: "critical"}
            exp_annotations:
              summary: "No gateway reaches the database"
              runbook: docs/runbooks.md#clonesafedatabasedown

  - interval: 1m
    input_series:
      - {series: 'clonesafe_database_standbys', values: '2x29 1x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeStandbyLost}
      - eval_time: 50m
        alertname: ClonesafeStandbyLost
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "The database has lost a standby"
              runbook: docs/runbooks.md#clonesafestandbylost

  - interval: 1m
    input_series:
      - {series: 'clonesafe_database_connections', values: '80x29 95x60'}
      - {series: 'clonesafe_database_max_connections', values: '100x29 100x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeDatabaseConnections}
      - eval_time: 50m
        alertname: ClonesafeDatabaseConnections
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "The database uses over 90% of its connections"
              runbook: docs/runbooks.md#clonesafedatabaseconnections

  - interval: 1m
    input_series:
      - {series: 'clonesafe_database_transaction_id_age', values: '200000000x29 1100000000x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeTransactionIdAge}
      - eval_time: 50m
        alertname: ClonesafeTransactionIdAge
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "The database needs a vacuum to avoid transaction ID wraparound"
              runbook: docs/runbooks.md#clonesafetransactionidage

  - interval: 1m
    input_series:
      - {series: 'clonesafe_cluster_hosts{condition="live"}', values: '3x29 0x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeNoLiveHost}
      - eval_time: 50m
        alertname: ClonesafeNoLiveHost
        exp_alerts:
          - exp_labels: {severity: "critical"}
            exp_annotations:
              summary: "No host is live"
              runbook: docs/runbooks.md#clonesafenolivehost

  - interval: 1m
    input_series:
      - {series: 'clonesafe_cluster_hosts{condition="offline"}', values: '0x29 2x60'}
      - {series: 'clonesafe_cluster_hosts{condition="drained"}', values: '1x29 1x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeHostsDown}
      - eval_time: 50m
        alertname: ClonesafeHostsDown
        exp_alerts:
          - exp_labels: {severity: "warning", condition: "offline"}
            exp_annotations:
              summary: "Some hosts are offline"
              runbook: docs/runbooks.md#clonesafehostsdown

  - interval: 1m
    input_series:
      - {series: 'clonesafe_host_available_memory_bytes{instance="a"}', values: '600000000x29 500000000x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeHostMemoryLow}
      - eval_time: 50m
        alertname: ClonesafeHostMemoryLow
        exp_alerts:
          - exp_labels: {severity: "warning", instance: "a"}
            exp_annotations:
              summary: "Host a has less than 512 MiB of memory left"
              runbook: docs/runbooks.md#clonesafehostmemorylow

  - interval: 1m
    input_series:
      - {series: 'clonesafe_version_ready_hosts{function="f",version="2"}', values: '1x29 0x60'}
      - {series: 'clonesafe_version_traffic_ratio{function="f",version="2"}', values: '1x29 1x60'}
      - {series: 'clonesafe_version_ready_hosts{function="f",version="3"}', values: '0x29 0x60'}
      - {series: 'clonesafe_version_traffic_ratio{function="f",version="3"}', values: '0x29 0x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeVersionNotLoaded}
      - eval_time: 50m
        alertname: ClonesafeVersionNotLoaded
        exp_alerts:
          - exp_labels: {severity: "critical", function: "f", version: "2"}
            exp_annotations:
              summary: "No host has loaded version 2 of f"
              runbook: docs/runbooks.md#clonesafeversionnotloaded

  - interval: 1m
    input_series:
      - {series: 'clonesafe_host_resume_failures_total', values: '0x29 20+20x60'}
      - {series: 'clonesafe_host_resume_seconds_count', values: '0+1000x90'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeResumeFailures}
      - eval_time: 50m
        alertname: ClonesafeResumeFailures
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "Over 1% of resumes fail"
              runbook: docs/runbooks.md#clonesaferesumefailures

  - interval: 1m
    input_series:
      - {series: 'clonesafe_host_resume_seconds_bucket{le="0.2"}', values: '0+100x29 2900x60'}
      - {series: 'clonesafe_host_resume_seconds_bucket{le="1"}', values: '0+100x90'}
      - {series: 'clonesafe_host_resume_seconds_bucket{le="+Inf"}', values: '0+100x90'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeSlowResumes}
      - eval_time: 50m
        alertname: ClonesafeSlowResumes
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "The 99th percentile of resumes is above 250 ms"
              runbook: docs/runbooks.md#clonesafeslowresumes

  - interval: 1m
    input_series:
      - {series: 'clonesafe_ledger_call_seconds_bucket{le="0.05"}', values: '0+100x29 2900x60'}
      - {series: 'clonesafe_ledger_call_seconds_bucket{le="1"}', values: '0+100x90'}
      - {series: 'clonesafe_ledger_call_seconds_bucket{le="+Inf"}', values: '0+100x90'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeSlowCommits}
      - eval_time: 50m
        alertname: ClonesafeSlowCommits
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "The 99th percentile of commits is above 100 ms"
              runbook: docs/runbooks.md#clonesafeslowcommits

  - interval: 1m
    input_series:
      - {series: 'clonesafe_requests_total{outcome="committed"}', values: '0+1000x90'}
      - {series: 'clonesafe_requests_total{outcome="timed_out"}', values: '0x29 20+20x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeUnknownOutcomes}
      - eval_time: 50m
        alertname: ClonesafeUnknownOutcomes
        exp_alerts:
          - exp_labels: {severity: "critical"}
            exp_annotations:
              summary: "Over 1% of requests end with 503 or 504"
              runbook: docs/runbooks.md#clonesafeunknownoutcomes

  - interval: 1m
    input_series:
      - {series: 'clonesafe_requests_total{outcome="committed"}', values: '0+1000x90'}
      - {series: 'clonesafe_requests_total{outcome="refused"}', values: '0x29 20+20x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeRefusals}
      - eval_time: 50m
        alertname: ClonesafeRefusals
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "Over 1% of requests are refused with 429"
              runbook: docs/runbooks.md#clonesaferefusals

  - interval: 1m
    input_series:
      - {series: 'clonesafe_version_requests_total{function="f",version="1",outcome="committed"}', values: '0+10000x90'}
      - {series: 'clonesafe_version_requests_total{function="f",version="2",outcome="committed"}', values: '0+100x90'}
      - {series: 'clonesafe_version_requests_total{function="f",version="2",outcome="function_error"}', values: '0x29 20+20x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeFunctionErrors}
      - eval_time: 50m
        alertname: ClonesafeFunctionErrors
        exp_alerts:
          - exp_labels: {severity: "warning", function: "f", version: "2"}
            exp_annotations:
              summary: "Version 2 of f fails over 5% of its requests"
              runbook: docs/runbooks.md#clonesafefunctionerrors

  - interval: 1m
    input_series:
      - {series: 'clonesafe_ledger_commits_total{status="fenced"}', values: '0x29 1+1x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeFencedWrites}
      - eval_time: 50m
        alertname: ClonesafeFencedWrites
        exp_alerts:
          - exp_labels: {severity: "warning"}
            exp_annotations:
              summary: "The database rejected a write from a superseded worker"
              runbook: docs/runbooks.md#clonesafefencedwrites

  - interval: 1m
    input_series:
      - {series: 'process_open_fds{job="clonesafe",role="host",instance="a"}', values: '70x29 90x60'}
      - {series: 'process_max_fds{job="clonesafe",role="host",instance="a"}', values: '100x29 100x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeDescriptorsLow}
      - eval_time: 50m
        alertname: ClonesafeDescriptorsLow
        exp_alerts:
          - exp_labels: {severity: "warning", job: "clonesafe", role: "host", instance: "a"}
            exp_annotations:
              summary: "host a uses over 80% of its descriptors"
              runbook: docs/runbooks.md#clonesafedescriptorslow

  - interval: 1m
    input_series:
      - {series: 'clonesafe_messages_dead{function="void", kind="webhook"}', values: '0x29 1x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeDeadLetters}
      - eval_time: 50m
        alertname: ClonesafeDeadLetters
        exp_alerts:
          - exp_labels: {severity: "warning", function: "void", kind: "webhook"}
            exp_annotations:
              summary: "Function void has dead letters"
              runbook: docs/runbooks.md#clonesafedeadletters

  - interval: 1m
    input_series:
      - {series: 'clonesafe_message_backlog_age_seconds{function="void", kind="webhook"}', values: '0x29 400x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: ClonesafeMessageBacklog}
      - eval_time: 50m
        alertname: ClonesafeMessageBacklog
        exp_alerts:
          - exp_labels: {severity: "warning", function: "void", kind: "webhook"}
            exp_annotations:
              summary: "Function void has messages that have been due for over 5 minutes"
              runbook: docs/runbooks.md#clonesafemessagebacklog
