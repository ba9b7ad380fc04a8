# A diverged standby acknowledged WAL that it lacked

**Found by** the model tester for the database. Two consecutive partitions lost 40 of 40 acknowledged payments, with no disk fault.

## Cause

A returning former primary followed its successor first, and was checked for divergence afterwards. PostgreSQL accepts a diverged
standby whose WAL ends in the segment of the fork, and a WAL receiver reports the end of its replay as flushed, without a timeline. The
primary's record of the replicated LSN never falls. So it waited for no standby until its own WAL had passed the former primary's, also
after that member was rewound.

## Fix

The elector has a phase between `Detached` and `Following`, in which the fence stays closed until the member's position is known and in
the primary's history. A diverged member goes from there to its rewind or copy.

| Path into streaming | Check |
|---|---|
| After an election or a restart | The final position. A member whose replay stalls for 10 s before it has one is copied. |
| After a copy or a restore | The same: such data becomes consistent from its own WAL. |
| After a rewind | It has no position until it has streamed, so it may stream only from the incarnation that it was rewound to, and only in the server's first run. |
| After a rewind that did nothing | `pg_rewind` exits with 0 if its control file shows no divergence. Without a `backup_label`, the member is now copied. |
| Without the segment of the fork | The check was skipped without a position, after a restart, two timelines behind, or if the primary's status had just expired. It now reads the last page's address in the local file, and covers a record that fills several segments. |

An `application_name` outside the quorum until the standby has caught up was rejected. Patroni rewrites the name, and changing it restarts the
WAL receiver in every failover.

## Tests

- `divergence::diverged_member_acknowledges_nothing`. Without the fix, a commit returns while both standbys are stopped. Its first version
  tried that commit after the rebuild, whose segment switch had already moved the primary past the reported LSN.
- The simulation now has the reported flush position, replay without a position, and rewound data. It loses commits without the new phase.
- `fork_segment::restarted_standby_copies_the_segment_in_which_the_timeline_forks`. The earlier condition passes it too if Patroni sets
  `primary_conninfo` first, which moves the reported position to the segment's end.

## Cost

A failover is unchanged, because its voters have positions. A restarted standby streams only after its local replay. If the primary changes
or the agent restarts between a rewind and its first WAL, the member makes a full copy after 10 s.
