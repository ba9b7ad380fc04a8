# A restore locked out hosts, and a trial restore removed the live ones

**Found by** the model tester for the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restore of an older backup, hosts with valid certificates exited. | The restored expiry was compared with the clock. | `accept_restore` extends each expiry that had not passed in the backup. | `ledger::restored_counters` |
| A trial restore on the same machine used the live database, and removed its hosts. | `up` tolerates a database port in use, and the copy has the same password. | `up` checks the data directory of the server that answers. | `system::database_directory` |

A host that was lost since the backup now counts as having a certificate for a week, or until it is removed.

## A rotation of the certificate authority after the backup

Hosts then have certificates that the restored cluster cannot verify, and no longer trust its authority. Running nodes added the later key to the restored ring, but
stopped ones had lost it. Each gateway, lease and ledger node now saves the encrypted ring in its state directory, and adds that one key's later versions when it starts. The other
keys stay as the backup has them, since only values that the restore has lost were made with their later versions. Test: `restarted_nodes_add_the_hosts_authority_to_a_restored_ring`.

If every such directory is lost too, or its root key is gone, the key exists nowhere. A host that trusted the old authority again would trust whoever stole it, which is what a rotation
is for. So the operator must then restart each host with a new join token, which names the authority. The host keeps its name and key.
