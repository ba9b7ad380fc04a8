# Initialization stored its fallback for a server's failure in the image

**Found by** a review of the fix for restore hooks.

**Symptom.** Initialization that caught a full disk or a ledger outage was checkpointed, and every worker had its fallback value.

**Cause.** The endpoint recorded the failure, but only an invocation's end read that record, and initialization has none.

**Fix.** The build fails as unavailable if the record has a failure at the checkpoint. It first waits for a ledger node's answer, so that a pool's background handshake on a new host does not count as one.

**Test.** `sql::server_failures::initialization_that_has_seen_a_server_failure_creates_no_image`.

**Cost.** A deploy also fails if initialization has repeated the statement successfully, as during a failover.
