# A lookup miss without a commit

**Problem.** A miss committed a marker, only to show that its primary [was not deposed](../bugs/03-deposed-primary-lookups.md). That cost two WAL
syncs and a round trip to a standby before every handler: 2.1 ms of an idle cold request's 14.

**Rule.** Beside a plain read, the ledger node asks both standbys for their WAL receiver's connection string. The agent puts the primary's
incarnation ID there, and the primary shows that ID as a setting. One equal answer to a query that was sent after the attempt arrived confirms the miss.

A successor's commit needs two members. The primary was neither, because an incarnation leads one term and then stops. The standby was neither, because
it terminates its receiver before it votes, and after a restart it follows nobody until both peers have told it their terms. An agent follows only a primary whose
fork is verified, so that primary has the earlier terms' commits too.

|What the standby confirms|Result against the real electors|
|---|---|
|It streams the primary's timeline|Unsound. A member with an old disk streams that timeline from the successor. This was the first plan.|
|That timeline, from the primary's member index|Unsound if an address leads to a copy or a restore, which repeats terms|
|The incarnation, in an answer from before the attempt|Unsound|
|The incarnation, if restarted members follow at once|Unsound|
|The incarnation|No violation in 1,800 runs, and in 600 beside a copy or a restore|

The model (`election::simulation::read_confirmation`) compares every read of a run with every answer, which covers any pause of the node. Random faults alone left only 113
stale primaries in 900 runs, so half of the runs now start with one.

**Where the barrier stays.** A hit, and the lookup after a rejected commit or a function's SQL, must also make earlier reads durable. A server of release 0.2.0 or of an
operator has no incarnation ID. The barrier is also used while no standby's last answer names the primary. An answer that takes over 100 ms counts as none, so
one slow standby delays nothing, and two delay one batch.

**Cost.** One connection from each ledger node to each member, and at most one query in flight on it. A primary that is cut off from its standbys but has no successor yet
now lets handlers start, whose commits then wait.

**Tests.** `system::promises::deposed_primary`, with the control `trust_any_upstream`.
