# A restore hook read a deposed primary

**Found by** the model tester for earlier leads.

**Symptom.** In a partial partition, hooks loaded a card as not blocked after its block was acknowledged, and 37 authorizations committed.

**Cause.** Only the end of an invocation's transaction confirmed its reads. A block outside an invocation has no such end.

**Fix.** The ledger node confirms each result outside an invocation before it returns it, as it does a lookup's miss. A hook could catch that failure and keep a fallback value,
so a worker whose hook has seen a failure of the server commits nothing.

**Test.** `sql::deposed_primary::hook_gets_no_rows_from_a_deposed_primary` and `sql::server_failures::worker_whose_hook_has_seen_a_server_failure_commits_nothing`.

**Cost.** One batched lookup for each statement outside an invocation. Hosts still send a share of their SQL to a ledger node that follows a deposed primary, where it fails.
