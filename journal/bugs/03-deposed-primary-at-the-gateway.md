# A gateway believes a deposed primary

**Found by** the model tester for histories.

**Symptom.** On the minority side of a partition, a gateway answered 401 to a valid credential and 404 for a deployed function,
accepted a revoked credential for 19 s, and kept `/healthz` at 200.

**Cause.** A primary that has lost its standbys still answers reads, and the polls of credentials and routes counted those answers as
fresh. So did every management read. A gateway also used copies that it knew to be old: credentials for 15 s, and routes of any age
after one failed refresh, which is how a gateway that resumed from a pause ran a version that had been rolled back.

**Fix.** `Database::with_barrier` follows each query with a marker commit on the same connection. A standby confirms that commit only if
no other primary has acknowledged anything. The polls and every management handler use such a handle. A request is checked only against
a copy whose poll started at most 1 s (credentials) or 0.6 s (routes) before it, which is how long a change waits before it returns.
Otherwise it waits for one, for up to 5 s, and gets 503. `/healthz` follows the routes' age. `status` keeps its plain reads, so that it
can report the missing standbys. A lease node reads secrets with the barrier too, since a host can hold its lease through one node and ask another.

**Options that failed.** With the polls in the shared pool, three slow management queries would have stopped all invocations. They have
two connections of their own.

**Cost.** Nine small commits a second and three more connections for each gateway, and one commit for each management read and each host's refresh of a
version's secrets, which a lease node runs one at a time. A gateway
that reaches hosts and ledger nodes but not the database no longer serves invocations. Named credentials stop working after 1 s without
the database, not 15 s. Two tests that expected answers from old copies now expect 503.

**Tests.** `system::access::stale_state::primary_without_its_standbys_is_not_believed`, `gateway::failures::database_outage_uses_no_old_route_and_never_gives_404`.
