# A member with a truncated table file overwrote the good copies

**Found by** the model tester for the database. A stopped standby's `ledger_entries` file was truncated. It was trusted and later promoted,
and its inserts replaced pages on both intact members: up to 200 of 200 payments were lost, undetected.

## Cause

Trust depended only on the WAL position. PostgreSQL takes a short file for a small table.

## Fix

The agent records the sizes of relation and commit log files after each checkpoint and at its shutdown, and compares them before each start
and at the next checkpoint. A shorter file needs a truncation or drop in the WAL since that record, which `pg_waldump` finds. A damaged member
starts no server. It copies the primary, and an election [keeps its WAL](#wrong-findings-of-damage). Its data is moved aside, not deleted.

| Option | Verdict |
|---|---|
| Compare sizes with the primary's | Under load, replay of one insert extends the file with zero pages, and the sizes agree. It also needs a primary. |
| `amcheck`, or a scan for zero pages | Reads the whole database at each restart. |
| Recorded sizes without the WAL | A vacuum's truncation just before a power loss would make all three members damaged. |

## Pages, and running servers

The model tester of that fix found the rest: a zeroed file lost 200 of 200 payments, and sizes were compared only at checkpoints, so a standby
with a truncated file could be promoted, and a primary failed commits for 5 minutes.

The agent now also records a version for each page: its LSN, or for the commit log its number of commits. It records only what precedes the last
checkpoint's start, which is synced and which no replay undoes. So a version never decreases without a truncation or drop in the WAL. That one rule
covers zeroed pages, lost writes and an old copy of a file, and a zero page that PostgreSQL left has no version. Sizes are compared each second, and a
member reports a position only after a round that began later.

| Option | Verdict |
|---|---|
| Any zero page is damage | Extension and crashes leave them, on all members at once. |
| A sum of LSNs for each range of pages | One page's progress hides another's loss. |
| Lower bounds from the WAL's block references | No delay on a large database, but some records set no LSN, and one such mistake would stop all three members. |
| Read every page before each vote | A failover would take as long as a restart. |
| Treat a failed checksum like the other damage | PostgreSQL refuses that page, so nothing is lost, and stopping the primary while a member is empty would need an operator. The member waits for two working peers instead. |

What failed on the way:

- A primary with an unreadable page handed over just after a standby had died, whose status was still recent. The condition must now hold for 3 s.
- A crash lost the record of an abort that had removed a new table's file, and the primary counted as damaged. A new file's size is now stored only
  once it has a durable page.
- That left a transaction that outlasts a checkpoint, with which the model tester of this fix lost 20 of 20 rows beside one old disk. A crashed primary's empty or
  missing file now counts only if the catalog uses it after replay.
- The model tester of this fix made a healthy primary damaged with concurrent rollbacks: two rounds found two different files whose aborts were not flushed yet.
  A primary now flushes its WAL between the measurement and the search, and both rounds must find the same file.
- The model tester of this fix removed `pg_wal`. The check then failed before each start, and the member was never rebuilt. Such an error now counts as a failed start.
- Pages that a crash or a base backup tore fail their checksums until the next checkpoint. They are ignored if the WAL will repair them.

A damaged page made every base backup of the primary fail. A member now copies the standby instead, from a checkpoint that the primary made after the
member stopped, so the copy is as new as one of the primary.

## Visibility maps, multixacts and tablespaces

A model tester made index-only scans return deleted rows with an old `_vm` file. Its bits are cleared without a new LSN, so it has no version. The agent compares it with
the table's pages, which it reads anyway: a bit is stale if the page lacks its own flag, and neither page has changed since the checkpoint's start. It then restarts the server
and removes the map, which is always safe. A copy was rejected, because a bug of PostgreSQL can give all three members the same stale bit.

An old all-frozen bit on a page that is all-visible again was first taken for harmless. But every vacuum then skips that page, and after 2^31 further transactions its rows' `xmin` lies in the
future, so index scans miss them. The agent now also removes a map that calls a page with an unfrozen row all-frozen (`visibility_map_that_calls_a_new_row_frozen_is_removed`, which asks
`pg_check_frozen`; no test runs the wraparound). The ID of a row lock is not compared, because it hides no row.

A multixact page's version is its number of nonzero bytes. A checkpoint reads the next multixact after its redo LSN, so replay can still zero a page before that one, and only the
previous checkpoint's value counts as durable. PostgreSQL 19 has another layout, which was not available for a test. Tablespaces work on separate machines, so they are checked like `base/`.
The tests are in `failover::auxiliary_files`.

## Wrong findings of damage

A damaged member first voted as an empty one, as the one lost disk that an election of all three tolerates. Model testers found three ways in which an intact primary
counted as damaged after a power loss, and each lost 20 of 20 rows beside one old disk. A hash index that had just grown was a fourth, because it writes an unused page before that WAL record; such a page no longer counts.

A finding now costs a copy, and never WAL. If a peer has replayed all the member's WAL, the member votes for it and keeps its data. Otherwise it takes a base backup
of a detached peer whose position is in its own history, appends its own segments, swaps the directories atomically, and starts as an ordinary member. The
backup's own bytes take precedence, because the member's WAL may be what is damaged. Replay ends at the first invalid record, so the result is never behind an empty vote.

| Option | Verdict |
|---|---|
| Its position is a lower bound, and the election waits for a peer that reaches it | A crashed primary usually has the most WAL, so real damage would need an operator after each power loss. |
| The bound is its last commit record | Under load the last records are commits that no standby has yet. They cannot be told from those of an old disk. |
| It leads, and hands over at once | Autovacuum or a client would write to the damaged pages, and the standbys would replay that. |
| A peer streams from it | Needs a server that starts on the damaged data, and an exception to the fence. |

The model tester of this fix lost rows in two ways. The segment in which the member's timeline forks was skipped if the peer had part of a record beyond it. And the peer could have orphaned pages
of an index build, onto which no later timeline may be replayed, so members now report those. That tester also blocked an election with damage in a new timeline's first segment, before the fork, so the backup's bytes take precedence there too.
A repaired member also gives no position unless its replay reaches the last valid record of its
old files, so any further mistake of this kind, like a damaged record before that one, stops the election instead of losing commits.

If its WAL continues neither peer's data, the election waits for the operator. A member without a valid `pg_control` still votes as an empty one: PostgreSQL
rejects that file too, so the finding cannot be wrong, and nothing shows to which database the WAL belongs.

`failover::retained_wal` loses rows without this. `no_commit_is_lost_when_intact_data_counts_as_damaged` simulates any number of wrong findings beside one old disk, and
`commits_are_lost_when_a_damaged_member_votes_as_an_empty_one` is its control. **Cost:** after a power loss that damages the member with the most WAL, the election waits for a full copy instead of 10 s.

## Tests

`failover::damaged_files` and `failover::damaged_pages`, including the ways in which PostgreSQL itself shortens files and leaves zero or torn pages.
The election's simulation replaces members with unreadable pages under its other faults.

## Cost and limits

Each start of a server first reads the whole database. A running member reads up to 32 MiB a second, runs `pg_waldump` over each WAL segment twice,
and rewrites a record of about 0.15% of the database's size up to twice for each checkpoint. A failover waits for one round, about 0.1 s.
A member of 488863d has no record until its first start on this version.

## Open: a primary overwrites a page that it has just lost

A running primary that writes to a zeroed or truncated page before the agent has seen it logs a new page, which replaces the good one on both
standbys (`known_issue_primary_overwrites_a_page_that_it_has_just_lost`, `known_issue_primary_extends_a_file_that_was_just_truncated`). These attempts ran on a primary and a standby of PostgreSQL 15:

| Attempt | Result |
|---|---|
| The standby refuses the record, with `wal_consistency_checking = all` | It replayed it without a message. Replay initializes the page without reading it, so both sides have the same result. |
| The agent recognizes the record in the WAL | An insert into a page that a vacuum has emptied logs the same `INSERT+INIT off 1` for a page that had a version. The standby has also replayed it before any agent reads it. |
| The agent keeps the standby's old page | It stays on that disk only until its next write, and lacks the changes since the last one. Both acknowledged rows had the address `(0,1)`, so no page can have both, and the old index entry returned the new row. |

The primary also answered a query from the zeroed page, with no rows, before it wrote anything. So no check outside the server's read of the page can close the window, and stock PostgreSQL accepts
a page of zeros there by design and has no hook. What remains is a patched server, or storage that verifies each read, such as ZFS. A base backup and its WAL archive still have the old rows.
