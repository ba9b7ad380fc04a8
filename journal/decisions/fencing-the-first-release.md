# Nodes of release 0.1.0 are refused

**Problem.** Three known bugs needed a node of 0.1.0 beside a newer one: it acknowledged repeated values of `unique_fields`, could store responses under a key
that a restore had lost, and recorded no order of commands. No change to the newer node can fix code in the older one.

|Option|Result|
|---|---|
|Drop `check_history`, which 0.1.0 calls on each new connection|By reading: a running node takes the error for an unreachable member, keeps its primary and goes on using its open connections|
|End its backends in the migration|By reading: it reconnects before the migration commits|
|`check_history` reports lost history to a running node, and raises a clear error for a starting one|Chosen. A running node closes its connections at its next poll.|

The running node's log then speaks of lost commits, which is the only refusal that its code knows. The changelog says so.

A paused node can still send one statement before that poll, so `commit_requests` raises unless `authorize_request` preceded it. It cannot be dropped, because
`guard_commit` calls it. Hosts have no database connection: a ledger node refuses a commit without an attempt ID. It reports an unknown outcome
and no function error, because a ledger node of 0.2.0 could commit another copy.

The backfill of unique values stays, because it migrates stored requests.

**Tests.** `upgrade::first_release_*`, `upgrade::running_first_release_nodes_change_nothing_after_the_migration` and `backfill::commit_of_a_first_release_host_is_refused`.
