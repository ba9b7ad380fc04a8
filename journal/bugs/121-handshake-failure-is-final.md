# A ledger outage reached the handler as a connection error

**Found by** the model tester for SQL.

**Symptom.** A host restarted while the ledger node was paused. A handler caught `no ledger node is reachable`, and its answer "not blocked" got 200.

**Cause.** A handshake needs the server's version from a ledger node. Its failure created no transaction, so nothing failed the invocation.

**Fix.** An invocation is aborted if a handshake of its worker still waits for the version, has timed out, or was given up by its driver.

**Test.** `handshake_without_a_ledger_node_aborts_the_invocation` in `crates/sql-endpoint/tests/ledger_failures.rs`.

**Cost.** None once a host has had one answer from a ledger node.
