# A deposed primary's "not committed" was believed

**Found by** the model tester for request histories, with a partition that left the primary, a gateway, a ledger node and a host in the minority.

**Symptom.** The retry of an acknowledged payment ran its handler again, in 27 of 81 retries, and 16 got a function error.

**Cause.** A lookup waited for replication only if it found a row. The deposed primary lacked the new primary's commits, and its empty result was trusted.

**Fix.** `lookup_requests_v2` commits a marker for an empty result too. A deposed primary has no standby to acknowledge it, so the lookup times out and
the attempt gets 503. Without synchronous standbys the marker would prove nothing, and is left out. `clonesafe request` and the audit's scan read behind the same kind of barrier.

A time limit since the last replicated marker would be cheaper, but its safety would depend on the election's timers.

**Tests.** `ledger::attempts::deposed_primary_reports_no_request_as_absent` and `system::sql::deposed_primary`, with the control `trust_lookup_miss`.

**Cost.** On a replicated database, a request with a client's key waits for two replicated commits instead of one. Lookups stay batched. While no standby is reachable,
no handler starts for such a request. The cheaper probe query before the procedure is gone. None of this was measured.
