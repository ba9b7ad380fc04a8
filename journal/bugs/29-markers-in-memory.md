# Lost commits were undetected after the nodes restarted

**Found by** a model's reading of the code. Two members that return with old disks look like a power loss, and the nodes' markers, which detect the
missing commits, were only in memory. Nodes also never checked a standby's `fsync`.

## Fix

Each service node saves its latest marker once a second, and checks it after a restart until it has a newer commit. One marker is enough,
because a primary's WAL is a prefix. While a listed standby has `fsync` off, a node refuses to start, or uses no primary.

The loss itself cannot be prevented when both copies are gone. Saving the marker before each acknowledgement would add a sync to every commit.
Hosts already have a disk, but a host's claim must not be able to stop the cluster.

That fix needed `CLONESAFE_STATE_DIRECTORY`, and missed the last second. Now:

- **The directory has a default**, and a node that cannot create it does not start. A marker from another database would stop that database, so
  the name is a hash of the URL and the root key. Refusing to start without the variable would have broken every command line in the manual.
- **Each marker is written before its acknowledgement**, without a sync, into a second file. That survives any exit of the process and a clean reboot.
  Each connection has a record of its own: two commits can return in the opposite order of their WAL, so the last one to return is not enough.
  A mapped file would need `unsafe`, and a page fault on a stalled disk would block a runtime thread.

The model tester for the operator's tools started a node with another cluster's directory, and it declared the live database's commits lost. Markers now carry
an ID of their database. With another ID, only that node refuses the database. The tester of that fix got the same outage from a
trial restore's directory, so the same now holds for the markers of a later restore.

Without a sync, a power loss of the nodes' machines still took the last second's markers, and that is the fault in which members lose data. The file now has `O_DSYNC`.
A batch has one marker, and so one sync. The sync cannot overlap the commit: a marker on the disk whose commit then fails would stop the cluster with a false loss.

## Tests

`system::lost_commits`, `system::database_directory::nodes_that_restart_refuse_an_old_disk_and_a_backup_is_accepted` and `ledger::replication_settings`.

## Cost

Each batch waits for one synced `pwrite` on a blocking thread, after its commit, and for 250 ms if the node's disk stalls. A node needs a writable directory.

## Limits

A marker that a stalled or failed disk has not taken within 250 ms is only in memory (`known_issue_node_that_cannot_write_a_marker_acknowledges_its_commit`).
Its loss needs a fourth fault: two members that lose synced data, that disk, and the node's restart. The default directory is a new one after a change of the URL or the
root key, until the node's first commit. A standby behind a single address cannot be checked.

**A failed attempt.** A build reported an unknown outcome for every commit whose marker was not written. With the file system of the state directories shut down, it answered 503 to all payments for
209 s, until the nodes were restarted on a working one. It also refused key rotations. The build without that change committed every payment in the same scenario.
Lease renewals are commits too, and a sync that takes over 250 ms would count as a failure. The change prevents no loss: it only makes one detectable, after three further faults, while one fault would stop the cluster. It was reverted.
