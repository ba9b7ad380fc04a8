# A trial restore joined the live cluster

**Found by** the model tester for the operator's tools. Beside a trial restore on other ports, 43 of 807 payments that the live gateway acknowledged were only in
the trial's database, and in other runs test payments reached the live ledger.

**Cause.** The backup lists the live nodes' addresses, and both clusters have the same certificate authority. The trial's hosts used nodes of both.

**Fix.** `accept_restore` removes the addresses, and so does the migration for a backup that an earlier procedure has accepted. A node announces itself as soon as it
misses its own. A copy of a stopped data directory is no restore to `up`, so each start of `up` removes them too, also from its hosts' identity files.

A new certificate authority for each restore would separate the clusters completely, but would lock out every host after a real restore.

**Tests.** `restored_database_lists_no_node_of_the_cluster_that_it_came_from` and `cluster_on_other_ports_does_not_contact_its_earlier_addresses`.

**Limit.** A copy on separate nodes that skips `accept_restore`, or a trial host that has a live host's identity file or joins a live gateway, still reaches the live cluster.

**Cost.** After a restore, a running node of 0.1.0 is unlisted for up to 5 s.
