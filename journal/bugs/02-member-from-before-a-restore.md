# A member from before a restore erased every later commit

**Found by** the model tester for the operator's tools. After a restore to three members, one standby restarted with its earlier directory. It
deposed the primary and was elected, and both healthy members replaced their data with its copy: 50 of 50 payments were lost.

## Cause

A restore keeps the system identifier and continues from the backup's timeline. It thereby repeats terms of the abandoned history, and
the election ranks by timeline.

## Fix

`accept-data-loss` writes a random history ID into the data directory, from where every copy and rewind takes it along. Members report the
system identifier combined with that ID, and ignore a peer with another value, as they did for another database. Neither side
replaces the other's data; the operator empties the wrong directory.

- Data without the file has the plain system identifier, so the directories of 488863d are one history, and a rolling upgrade sees no change.
- The value is sent in the existing field. With a new field, a returning machine that still runs 488863d would have streamed from the restored primary.
- An empty member has no ID. While its peers' IDs differ it heeds only a leader, and it copies a seed only while both peers are reachable. The first
  version took the ID of any leader or seed. The model tester of this fix repeated `accept-data-loss` on a working member and replaced a disk: the
  empty member copied that stale seed, and the manual's advice to empty the minority then lost 20 of 20 rows.
- For a running member, the command only leaves its consent. The agent starts the history once both peers are empty, and drops the consent if there is a
  primary. The same tester had run it on a surviving primary that the standbys were already copying, which split the members.
- An agent whose data changes beneath it starts again as a new agent, so its term is always that of its data.

Moving the term past the abandoned ones was rejected. Their number is unknown after a restore, and each skipped term needs a history file.
A term is therefore unique together with its history ID.

## Test

`restore::member_from_before_a_restore_neither_leads_nor_is_erased` and `restore::empty_member_does_not_copy_a_seed_beside_a_primary`.

## Cost

A new file in restored data. All members must run this version before a restore: one of 488863d ignores the ID on its own disk, and so counts as
another database. A member with an earlier directory counts as down until the operator empties it.

## A repeated command on a stopped member

It still started a history at once, which separated that member from a working database until the operator emptied it. Now the agent marks the data on which it
runs, with a file that `pg_basebackup` omits. For such data the command leaves only its consent, whether the member runs or not. A restored disk snapshot has the mark too, so
its history starts once both peers are empty; while they have data, the database continues from theirs.
**Test:** `restore::repeated_consent_on_a_stopped_member_does_not_split_the_database`.
