# Each runbook annotation names a section of the manual. With several clusters in one Prometheus,
# add the label that separates them to every aggregation.
groups:
  - name: clonesafe
    rules:
      - alert: ClonesafeUnmonitored
        expr: absent(up{job="clonesafe", role="gateway"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus reaches no gateway"
          runbook: docs/runbooks.md#clonesafeunmonitored

      - alert: ClonesafeReplicaLost
        expr: |
          sum by (role) (up{job="clonesafe", role!="host"})
            < max_over_time(sum by (role) (up{job="clonesafe", role!="host"})[1h:1m])
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Fewer {{ $labels.role }} nodes answer than within the last hour"
          runbook: docs/runbooks.md#clonesafereplicalost

      - alert: ClonesafeNodeUnhealthy
        expr: clonesafe_healthy == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} {{ $labels.instance }} fails its health check"
          runbook: docs/runbooks.md#clonesafenodeunhealthy

      - alert: ClonesafeDatabaseDown
        # Scrapes fail 15 s into an outage, when gateways stop accepting named credentials.
        expr: max(clonesafe_database_up or last_over_time(clonesafe_database_up[1h]) == 0) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No gateway reaches the database"
          runbook: docs/runbooks.md#clonesafedatabasedown

      - alert: ClonesafeStandbyLost
        expr: max(clonesafe_database_standbys) < max(max_over_time(clonesafe_database_standbys[6h]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The database has lost a standby"
          runbook: docs/runbooks.md#clonesafestandbylost

      - alert: ClonesafeDatabaseConnections
        expr: max(clonesafe_database_connections / clonesafe_database_max_connections) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The database uses over 90% of its connections"
          runbook: docs/runbooks.md#clonesafedatabaseconnections

      - alert: ClonesafeTransactionIdAge
        expr: max(clonesafe_database_transaction_id_age) > 1e9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The database needs a vacuum to avoid transaction ID wraparound"
          runbook: docs/runbooks.md#clonesafetransactionidage

      - alert: ClonesafeNoLiveHost
        expr: max(clonesafe_cluster_hosts{condition="live"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No host is live"
          runbook: docs/runbooks.md#clonesafenolivehost

      - alert: ClonesafeHostsDown
        expr: max by (condition) (clonesafe_cluster_hosts{condition=~"offline|unresponsive"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some hosts are {{ $labels.condition }}"
          runbook: docs/runbooks.md#clonesafehostsdown

      - alert: ClonesafeHostMemoryLow
        expr: clonesafe_host_available_memory_bytes < 512 * 1024 * 1024
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Host {{ $labels.instance }} has less than 512 MiB of memory left"
          runbook: docs/runbooks.md#clonesafehostmemorylow

      - alert: ClonesafeVersionNotLoaded
        expr: |
          max by (function, version) (clonesafe_version_ready_hosts) == 0
            and max by (function, version) (clonesafe_version_traffic_ratio) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No host has loaded version {{ $labels.version }} of {{ $labels.function }}"
          runbook: docs/runbooks.md#clonesafeversionnotloaded

      - alert: ClonesafeResumeFailures
        expr: |
          sum(rate(clonesafe_host_resume_failures_total[5m]))
            / sum(rate(clonesafe_host_resume_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of resumes fail"
          runbook: docs/runbooks.md#clonesaferesumefailures

      - alert: ClonesafeSlowResumes
        expr: histogram_quantile(0.99, sum by (le) (rate(clonesafe_host_resume_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of resumes is above 250 ms"
          runbook: docs/runbooks.md#clonesafeslowresumes

      - alert: ClonesafeSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(clonesafe_ledger_call_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of commits is above 100 ms"
          runbook: docs/runbooks.md#clonesafeslowcommits

      - alert: ClonesafeUnknownOutcomes
        expr: |
          sum(rate(clonesafe_requests_total{outcome=~"unavailable|timed_out"}[5m]))
            / sum(rate(clonesafe_requests_total[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of requests end with 503 or 504"
          runbook: docs/runbooks.md#clonesafeunknownoutcomes

      - alert: ClonesafeRefusals
        expr: |
          sum(rate(clonesafe_requests_total{outcome="refused"}[5m]))
            / sum(rate(clonesafe_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of requests are refused with 429"
          runbook: docs/runbooks.md#clonesaferefusals

      - alert: ClonesafeFunctionErrors
        expr: |
          sum by (function, version) (rate(clonesafe_version_requests_total{outcome="function_error"}[5m]))
            / sum by (function, version) (rate(clonesafe_version_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Version {{ $labels.version }} of {{ $labels.function }} fails over 5% of its requests"
          runbook: docs/runbooks.md#clonesafefunctionerrors

      - alert: ClonesafeDeadLetters
        expr: max by (function, kind) (clonesafe_messages_dead) > 0
        labels: {severity: warning}
        annotations:
          summary: "Function {{ $labels.function }} has dead letters"
          runbook: docs/runbooks.md#clonesafedeadletters

      - alert: ClonesafeMessageBacklog
        expr: max by (function, kind) (clonesafe_message_backlog_age_seconds) > 300
        labels: {severity: warning}
        annotations:
          summary: "Function {{ $labels.function }} has messages that have been due for over 5 minutes"
          runbook: docs/runbooks.md#clonesafemessagebacklog

      - alert: ClonesafeFencedWrites
        expr: sum(increase(clonesafe_ledger_commits_total{status="fenced"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The database rejected a write from a superseded worker"
          runbook: docs/runbooks.md#clonesafefencedwrites

      - alert: ClonesafeDescriptorsLow
        expr: process_open_fds{job="clonesafe"} / process_max_fds{job="clonesafe"} > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} {{ $labels.instance }} uses over 80% of its descriptors"
          runbook: docs/runbooks.md#clonesafedescriptorslow
