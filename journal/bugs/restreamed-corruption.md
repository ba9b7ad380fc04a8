# One corrupt WAL record reached all three disks

A WAL receiver starts each stream at the start of a segment, and overwrites the records that it has. Replay has passed them, so nothing verifies them again. An independent test
flipped one bit in an acknowledged record on the primary, and partitioned the members for 12 s. A later power loss then lost 20 of 20 rows, with all members trusted.

| Option | Verdict |
|---|---|
| The agent verifies the segment before it opens the fence | Receivers reconnect without the agent. |
| Standbys record their flushed LSN, as primaries do | All three then count as damaged: an outage instead of a loss, and none for the last 250 ms. |
| The preloaded library drops the receiver's writes below the replayed LSN | Chosen. It fills a new timeline's first segment from the local file of the previous one. |

The library gets that LSN from the server's own `GetXLogReplayRecPtr`. The agent's copy of a fork's segment also keeps the member's own records.
The test is `corrupt_record_replaces_no_intact_copy_after_a_reconnection_or_a_failover`.
