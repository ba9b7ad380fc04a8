# One member's damage stopped the database for good

**Found by** the model tester for the database. Nothing was lost, and `status` gave no remedy.

| Trigger | Cause | Fix | Test in `failover` |
|---|---|---|---|
| A zeroed timeline history file | Nothing checked it. A promotion copied it, and each later start failed before the member could vote. | It is checked with the other metadata files, so the member votes as a damaged one and is rebuilt. A promotion that has copied it is removed. | `lost_evidence::standby_with_a_zeroed_history_or_settings_file_is_rebuilt` |
| A zeroed `postgresql.auto.conf` | A running server ignores it, and a rewind or a copy passed it on. | The same check, for a NUL byte. | The same |
| A reverted `pg_filenode.map` | Its checksum is valid, and a server that streams counted as making progress. | A standby whose sessions fail for 10 s with an I/O or corruption error, whatever the file, is damaged while both peers work. | `lost_evidence::standby_whose_data_fails_each_session_is_rebuilt` |
| A disk is lost while another member completes its rewind | Incomplete data had no position, and was discarded only beside two peers with data. | It votes by the end of its WAL files, like a member whose server fails. | `rewind::primary_can_lose_its_disk_while_a_rewound_member_waits_for_its_wal`, and the simulation |

Any error that restarts an incarnation now appears in `status`.

Older history files are not checked: one that had already spread would make all three members damaged. Discarding the rewound data beside an empty peer was rejected by reasoning, because it can have acknowledged a commit.

**Still open:** if the rewound member has more WAL than the only other member with data, the operator must give that WAL up, as `status` says. A wrong setting that is valid text still spreads with a copy.

## Cost

The agent lists `pg_wal` and reads two small files each second.
