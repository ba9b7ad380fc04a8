# Races in system tests and scripts

Earlier cases are in [Races in tests](test-races.md).

## Causes that were removed

No assertion, limit or workload has changed.

| Test | Wrong assumption | Evidence | Change |
|---|---|---|---|
| `full_store_erases_revoked_images` | A listed file still exists at its `stat`. On a full file system, the gateway deletes each chunk and a temporary file before it writes the tombstone. | With a poll every 5 ms instead of every second, the first run ended with `FileNotFoundError`. | A vanished file is no chunk. |
| The scripts that restore a cell | A stopped cluster's ports stay free. Another test's cluster can pick one during the restore. | 7 of 13 ports could be bound after a stop. No collision was observed. | The harness reserves them, as that of the system tests does. |
| `unreadable_object_blocks_no_deploy` | Eight ports stay free from their `close` until the S3 server binds them. | Inferred from the code | The sockets stay bound. |
| Eight SQL tests that need a connection or a warm start in the next invocation | The next request gets the same worker. A host waits only 50 ms for that to become ready. | With a patched host whose workers became ready 100 ms after their responses, four of the seven that ran failed. All eight then passed with the change. | The fault `extend_ready_grace_period` |

## A child names itself after the fork

`state_that_cannot_be_restored_fails_the_deployment_by_name` failed once, because the checkpoint saw the child before it had set its name. A delay before that call forced the same failure.
The initialization now waits for the names of its child and of its running thread. The assertions are unchanged.

## Failures that remain on an overloaded machine

| Test | Cause |
|---|---|
| `database_outage_delays_calls_and_expires_no_lease` | A call waits 8 s, of which the outage takes 2 s. The server's recovery and about 25 new connections must fit into the rest, and need CPU time. It passed 8 of 8 runs on four cores at a load average of 200. Six copies on one of those cores all failed, with `the batch was sent and its result is unknown`. |
| Tests that start three cells | `up` creates the cells' databases in turn, and must be ready within 90 s. On a saturated disk, each took 27 s, and two tests timed out in their first start. |
| Tests that run `restore --data-dir` or `accept-move` | Both call `syncfs`, which also waits for every other process's writes to that file system. Beside eight builds, the three such tests of `restored_store` took 423 s, 456 s and over 480 s, which is the limit. Its two others took about 95 s. The cause is inferred from that, and from another `restore` that waited in `wb_wait_for_completion`. |
| `requests_stay_in_their_zone_until_its_hosts_are_busy_or_gone` | The gateway must learn of the local host's queue within about 500 ms, or fewer than three requests go to the other zone. It failed once with two, at a load average of 200 beside a second suite. The cause is inferred from the code. No interface shows that the report has arrived, so the test is unchanged. |
