# A restarted member of a large database copied the primary forever

**Found by** the model tester for the core, with 600 MB of data, a disk that reads 60 MiB a second and 64 MB of retained WAL. A restarted standby made five full copies in 120 s and was never trusted.
Version 0.1.0 was trusted after 1 s.

## Cause

The [page check](23-truncated-table-file.md#pages-and-running-servers) reads the whole database before the server starts. The primary removed the WAL that the member needed
meanwhile, so the member made a copy, and checked that in the same way.

## Fix

Copied or rewound data has no record to compare with, so its server now starts at once, and the agent reads its pages afterwards
(`start_check::new_copy_starts_before_its_pages_are_read`). **Cost:** any unreadable page of such data counts as torn until the next checkpoint, so `status` names it later.

## Open: a restart still reads every page first

That can cost one full copy, and it delays an election after a power loss (`known_issue_restarted_member_streams_only_after_it_has_read_every_page`). None of these was implemented:

| Option | Verdict |
|---|---|
| Read only the files that have changed | A power loss can zero a page without a change to its file's metadata. That member could be elected and overwrite the good copies. |
| Stream during the check, and withhold the vote and trust | Left to try. A member needs its position to follow a primary, and that is also its vote, so the election needs a new state. Replay also changes the commit log's pages before they are compared. It does not shorten an election. |
| A replication slot for each member, with `max_slot_wal_keep_size` | It has the same bound as a larger `wal_keep_size`, and no bound fits every database. |
