# Processes wait without a bound

**Found by** the model testers for the clients and the fleet.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A terminated gateway stayed for 16 minutes. | It waits for its responses, and `logs --follow` has no end. | The termination ends such streams. | `open_log_stream_does_not_keep_a_terminated_gateway_running` |
| Eleven commands hung on a paused gateway. | The client had only a connect timeout. | A request has 90 s. An audit or a migration has no fixed duration, so every command also fails once a health check beside it takes 20 s. | `commands_fail_on_a_gateway_that_accepts_connections_and_never_answers` |
| A node waited for good on a server where `pg_current_wal_insert_lsn()` fails (by reading). | The error counted as an unreachable member. | A starting node exits with the cause. | `server_that_cannot_report_its_timeline_is_refused_at_the_start` |
| `up` waited for an unkillable backend. | See [the log's entry](22-unwritable-log.md). | | |
