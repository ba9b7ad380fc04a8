# A node that missed a restore overwrites the key ring

**Found by** the model tester for the operator's tools.

**Symptom.** A node was paused across a restore and a new rotation. Its ring then replaced the stored one, and 20 of 20 acknowledged
responses were unreadable for good. The same write-back brought back the newer root key, so no node started with the backup's.

**Cause.** Rings were compared by revision, and a restore forks the revisions. With equal revisions a node kept encrypting with a key that
only its memory had.

**Fix.** The stored ring is replaced only by a compare-and-swap on its content. A node merges its ring into the stored one, which must
agree with it on every version that both have, and encrypts the result with the stored ring's root key. If the two disagree, or it lacks that
root key, it changes nothing and exits with the cause. The comparison runs on each new connection before any statement, and before a
primary is selected, so nothing that such a node has encrypted reaches the database. Nodes of the first release still compare revisions, so a new ring's revision is now the
time, and a rotation after a restore outranks the abandoned history.

**Options that failed.** Adopting the stored ring without an exit leaves values in batches and uploads that were encrypted with the lost key.
Random key IDs would avoid the conflict, but stored values and older nodes name a key by its index.

The first fix made the first release's procedure refuse every write to a restored ring. The model tester for the operator's tools showed that such a
node then keeps encrypting with a key that the database lacks: 20 of 20 responses were lost.

**Nodes of the first release** used their abandoned key for the second until their next poll. The database cannot tell that key from the new one with the same version. But
such a node names its last known restore whenever it opens a connection. `check_history` now refuses a process that has missed a restore if the ring has changed since, until it restarts.
Nodes that see the restore before the next rotation keep serving. In a cluster of both releases, a new node's repair of the ring counts as a change too. What remains is a node that
sees the restore and is paused or killed within the second before it compares its ring. Test: `released_node_that_missed_a_restore_and_a_rotation_is_refused_alone`.

**Tests.** In `system::keys`: `node_that_missed_a_restore_and_a_rotation_exits_and_leaves_the_ring_alone` and
`running_node_adds_its_rotations_to_a_restored_ring_under_the_backups_root_key`. `database::schema_changes` has the connection's check.
