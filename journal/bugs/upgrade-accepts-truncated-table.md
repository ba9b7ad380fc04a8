# An upgrade accepted a truncated table

**Found by** an independent test. A stopped member of release 0.2.0 lost the end of a table file. Restarted on 0.2.0, it was rebuilt. Upgraded, it became trusted with 81 of 1,000 rows,
and as the primary it passed that table to a second member.

## Cause

The first [page maps](../decisions/page-guard.md) accept the files as they are, and their creation removed 0.2.0's record of sizes and page versions without reading it.

## Options

The record can precede a vacuum's truncation or a drop on all three members, and three damaged members elect no primary. Only the last option was implemented.

| Option | Verdict |
|---|---|
| Every file below its record is damage | Stops a cluster that crashed after a vacuum and was then upgraded. |
| Compare only after a clean shutdown | Misses a power loss, which is the likeliest cause of a lost page. |
| A member that differs copies the primary if there is one | Without a primary it must vote, and can win with the short table. |
| 0.2.0's rule: a page may regress only if the record or the WAL after it has a removal | Chosen. `pg_waldump` runs only if a page has regressed. |

`legacy_record.rs` also reads 0.2.0's record of a failed sync, and `legacy_visibility.rs` repeats its comparison of visibility maps with their tables. Both can go when upgrades from 0.2.0 end.
Removing every visibility map would need less code, but would slow index-only scans until each table's next vacuum.

## Costs and limits

- The first start reads the data up to two more times.
- A crashed primary can lose the WAL record of an abort that removed a file. 0.2.0 asked the catalog about that file. Now that one member is rebuilt.
- As in 0.2.0, nothing is compared if the record is missing or invalid, or if PostgreSQL has removed the WAL at which it starts.
