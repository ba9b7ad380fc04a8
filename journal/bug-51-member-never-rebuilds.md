# A member was never rebuilt

**Found by** the model tester for the database.

| Trigger | Cause | Fix |
|---|---|---|
| A zeroed `pg_control` | Its first bytes counted as another database's identifier. | The checksum is verified. Damaged data is moved aside and copied. |
| A newer PostgreSQL beside the database's | The programs were chosen once, while the directory was empty. | The agent starts again if copied data needs other programs. |
| The directory is emptied while the agent runs | The credentials in it were written once. | The agent stops a server without a control file, and starts again. |
| Replay fails while an election needs the member | It had no position. | See [damaged WAL](bug-damaged-wal.md). |

To its peers, an agent that starts again is an ordinary restart, so the election's rules are unchanged.

**Tests:** `failover::unrecognized_data`. The second row needs two installed versions, so only the tester's script shows it.
