# SQL failed on a stalled or stopping ledger node

**Found by** the model tester for fleets.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| SQL kept going to a node with a stalled disk or no database | Hosts chose a node by pings, which need neither | The ping reports a marker sync or a primary that has not answered for 1 s, and hosts prefer other nodes | `tests/known-issues/fleet/isolated_ledger_fails_sql.py` |
| A rolling restart failed SQL requests of over 10 s | The drain ended after 10 s | It waits for the transactions, which end at their deadlines | `ledger_node_finishes_a_long_transaction_after_sigterm` |

A transaction that is already open on such a node is not moved, and a host of release 0.3.0 ignores the new field.

**Cost.** A ledger node can take as long to stop as the highest `handler_timeout`, so its unit has `TimeoutStopSec=17min`.
