# A restore locked out hosts, and a trial restore removed the live ones

**Found by** the model tester for the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restore of an older backup, hosts with valid certificates exited. | The restored expiry was compared with the clock. | `accept_restore` extends each expiry that had not passed in the backup. | `ledger::restored_counters` |
| A trial restore on the same machine used the live database, and removed its hosts. | `up` tolerates a database port in use, and the copy has the same password. | `up` checks the data directory of the server that answers. | `system::database_directory` |

A host that was lost since the backup now counts as having a certificate for a week, or until it is removed.

## Still open

If the certificate authority was rotated after the backup, hosts have certificates that the restored cluster cannot verify, and must join again.
The key that signed them exists nowhere in the backup, and accepting an unknown authority would admit any host.
