# A member was never rebuilt

**Found by** the model tester for the database.

| Trigger | Cause | Fix |
|---|---|---|
| A zeroed `pg_control` | Its first bytes counted as another database's identifier. | The checksum is verified. Damaged data is moved aside and copied. |
| A newer PostgreSQL beside the database's | The programs were chosen once, while the directory was empty. | The agent starts again if copied data needs other programs. |
| The directory is emptied while the agent runs | The credentials in it were written once. | The agent stops a server without a control file, and starts again. |
| Replay fails while an election needs the member | It had no position. | See [damaged WAL](damaged-wal.md). |

To its peers, an agent that starts again is an ordinary restart, so the election's rules are unchanged.

**Tests:** `failover::unrecognized_data`. The second row needs two installed versions, so only the tester's script shows it.

## A server that fails without provable damage

Such a member blocked an election that needs all three. It cannot vote as an empty one: its disk may be intact, and have the only current copy beside an old disk.

The agent now finds the last valid WAL record with `pg_waldump`, and takes the recorded flush position if that is later. While a peer has replayed that far, the
member reports a position just below that peer's. Its vote is then the one that its server would have caused, it is never the candidate, and it keeps its data.
Discarding the data under the same condition was rejected: the peer could return with an old disk before the election ends.

**Tests:** `failover::missing_position`. The simulation has failing servers under its other faults, and loses commits if they overlook their WAL.

A failing member with more WAL than both others still blocked the election, because nothing shows whether an old disk once acknowledged that WAL. It now
[replays its WAL on a copy of a peer](23-truncated-table-file.md#wrong-findings-of-damage), once (`member_with_the_most_wal_replays_it_on_a_copy_if_its_server_fails`).
If the server fails on that copy too, the cause is in the machine or in the WAL itself, and only the operator can repair the one or give up the other
(`known_issue_election_waits_for_a_member_whose_server_fails_on_the_copy_too`).
