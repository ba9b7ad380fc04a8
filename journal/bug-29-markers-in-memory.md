# Lost commits were undetected after the nodes restarted

**Found by** a model's reading of the code. Two members that return with old disks look like a power loss, and the nodes' markers, which detect the
missing commits, were only in memory. Nodes also never checked a standby's `fsync`.

## Fix

Each service node saves its latest marker once a second, and checks it after a restart until it has a newer commit. One marker is enough,
because a primary's WAL is a prefix. While a listed standby has `fsync` off, a node refuses to start, or uses no primary.

The loss itself cannot be prevented when both copies are gone. Saving the marker before each acknowledgement would add a sync to every commit.
Hosts already have a disk, but a host's claim must not be able to stop the cluster.

## Tests

`system::database_directory::nodes_that_restart_refuse_an_old_disk_and_a_backup_is_accepted` and `ledger::replication_settings`.

## Limits

The directory comes from `CLONESAFE_STATE_DIRECTORY`, which `up` and the systemd units set. A node without it behaves as before. A loss of only the
last second is undetected after a restart of all nodes. A standby behind a single address cannot be checked.
