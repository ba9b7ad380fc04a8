# A trial restore joined the live cluster

**Found by** the model tester for the operator's tools. Beside a trial restore on other ports, 43 of 807 payments that the live gateway acknowledged were only in
the trial's database, and in other runs test payments reached the live ledger.

**Cause.** The backup lists the live nodes' addresses, and both clusters have the same certificate authority. The trial's hosts used nodes of both.

**Fix.** `accept_restore` removes the addresses, and so does the migration for a backup that an earlier procedure has accepted. A node announces itself as soon as it
misses its own. A copy of a stopped data directory is no restore to `up`, so each start of `up` removes them too, also from its hosts' identity files.

A new certificate authority for each restore would separate the clusters completely, but would lock out every host after a real restore.

**Tests.** `restored_database_lists_no_node_of_the_cluster_that_it_came_from` and `cluster_on_other_ports_does_not_contact_its_earlier_addresses`.

**Cost.** After a restore, a running node of 0.1.0 is unlisted for up to 5 s.

## Without `accept_restore`

A copy on separate nodes that skipped the procedure still reached the live cluster, and so did a trial host with a live host's identity file.

| Way to recognize a copy | Why it fails |
|---|---|
| The system identifier, or a table's OID | A base backup keeps both, and `pg_upgrade` changes the first. |
| An unlogged table | A failover and a crash empty it, and a dump keeps it. |
| The timeline | A base backup alone continues it, and a recovery from an archive is exactly a promoted standby. |

So nothing is recognized. The first node on each newly started or promoted server records the times of all announcements and leases that it finds there. A process
ignores the rows that its own first server has inherited, until they are renewed. Live nodes never renew them in a copy. Nodes that run through a failover lose nothing.
A column on `hosts` would be simpler, but its lock deadlocks with the commits that wait for an earlier migration.

A host saves its `--join` addresses, and forgets the saved nodes if it is started with others that it does not know.

Such a copy also counted as the owner of a shared image store, and erased live objects. The owner's record now has a commit marker, which an earlier copy lacks, and is renewed each minute.

**Tests.** `system::membership::copies`, and `copy_without_accept_restore_erases_nothing_in_the_store_of_its_original`.

**Cost.** A gateway that starts on a new database server routes to each host after its next renewal, within about 1 s. It answers no host for up to 6 s while a listed node has not announced itself there.
A host whose `--join` is replaced needs one of those gateways to start.

## A replica, and an unchanged `--join`

The model tester for the operator's tools ran new nodes on a promoted replica of a 0.1.0 database, and 313 of 749 trial payments reached the live ledger. The migration took each announcement after the server's start for
one made there, but a replica replays such rows. An announcement must now also be later than the last replayed commit
(`node_uses_no_address_that_a_promoted_replica_of_the_released_schema_has_replayed`).

The same `--join` text can lead to a trial's gateway, as a DNS name does, and a file of an earlier release has no text to compare. If the saved state does not list the address, the host now asks it before it uses any saved node
(`host_uses_the_nodes_of_the_gateway_to_which_its_unchanged_join_address_leads`). Waiting without a limit would strand every host whose `--join` names a gateway that has been replaced.

**Cost.** Such a host starts 2 s later if nothing answers there, and 10 s later the first time after an earlier release.

## What remains

- A copy of a stopped directory has the same bytes as a directory that was moved, and a disk's snapshot even the same inodes. Treating a move as a restore would accept
  lost commits and stop archiving. So a copy repeats version numbers and event IDs until `accept_restore` (`known_issue_copy_without_accept_restore_repeats_event_ids`). It can also own a shared
  store if its original has run for less than a minute since the copy.
- Such a copy also keeps archiving. The only sign of a copy is a new path or inode, which a move to another disk has too, and turning archiving off there would lose commits at its next restore.
  A single server's documented `archive_command` fails instead of mixing the two. `known_issue_copy_of_a_stopped_directory_keeps_archiving` and
  `known_issue_copy_without_accept_restore_repeats_version_numbers` show the rest.
- A host with a live host's identity file uses the live nodes if its `--join` names a live gateway, which is the same as starting that host. It also does if nothing answers at its `--join` in time, and that is
  unchanged or the file is from an earlier release. Its file, arguments and messages are then those of the live host after a restart, which must work without a gateway
  (`known_issue_host_uses_the_live_nodes_while_its_unchanged_join_address_does_not_answer`).
