# A revoked credential finishes the requests that it had begun

**Found by** the model tester for the clients.

**Symptom.** A request whose body arrived 20 s after `credentials revoke` had returned created an admin credential.

**Cause.** The credential was checked once, before the body.

**Fix.** The innermost layer of every management route reads the body and checks the credential again, after the write to the event log, which can
wait for a failover. An invocation is checked again once it has its payload and its route.

The model tester for the core found that a publication `FOR ALL TABLES` made every revocation fail, because `credential_revision` has no key. It now
has a replica identity.

**Migrations.** The same tester later revoked a credential during the first of two migrations. The second one started 14 s after `revoke` had returned. The gateway now checks the
credential before each script and every 100 ms during it, and terminates the backend. Without a current copy of the credentials, the running script continues and the next one waits: a large
backfill can itself delay that copy. An audit checks again before it returns its report. A key rotation finishes, since its caller chooses nothing about it.

**Tests.** In `system::access::stale_state`: `request_whose_body_arrives_after_the_revocation_changes_nothing` and `revocation_stops_a_running_migration_and_the_later_ones`.
