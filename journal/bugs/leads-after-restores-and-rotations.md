# Leads from reading the restore and connection code

**Found by** the model testers for the operator's tools and for the core, by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restore, a running host that had joined since the backup had a lease, but could not be listed or revoked. | Its certificate was valid, and the backup lacked its key. | In a restored database, a registration records the key, with an expired certificate. The host must still join again to renew it. | `host_that_joined_after_the_backup_can_be_revoked` |
| A node could not reconnect after the database's certificate authority was replaced. | It read `sslrootcert` only at its start. | Each connection reads the file. | `running_pool_trusts_a_replaced_authority` |
| Concurrent rotations could skip a key's version. An existing test showed it once markers were synced. | A rotation counted as lost if another had followed before it loaded the ring. | Its own statement's result decides. | `rotation_that_another_overtakes_after_its_commit_adds_one_version` |
| A server's `transaction_timeout` could end a migration or a commit's replication wait each time. | Sessions reset only the timeouts of PostgreSQL 15. | They reset it where it exists. | `pool_ignores_the_servers_timeouts`, which sets it on PostgreSQL 17 and later |
| After going back to 0.1.0, the manual's query said that the index of unique values was built. | It ignored the requests that 0.1.0 had queued since. | The query reads the queue too. | |
| A logical backup could lack a function's role. | The manual dumped the roles first. | It dumps them last. | |
| After a rotation of the root key, a restore did not add the certificate authority back. | The manual replaced the root key, which the nodes' saved key ring needs. | It keeps both keys. | |
