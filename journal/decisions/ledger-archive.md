# Archiving ledger entries

## Problem

Entries never expire, so every database eventually fills its disk. They are also the data that must never be lost.

## Design

1. The database formats the oldest entries as JSON lines.
2. A gateway writes them under a new name, reads the file back, decodes it and hashes the result.
3. One transaction deletes the rows, hashes what it has deleted, and records the file only if both hashes are equal.

So every state of the database, and thus every standby and backup, has each entry either as a row or as a recorded file. A second command, a resent call and a
damaged write all end at the comparison. Recorded files are never changed or deleted.

| Option that lost | Why |
|---|---|
| Archive files as image objects | The collector deletes what its index lacks, and re-encrypts under new names, which an older backup does not have. |
| Entries of stored requests too | The audit joins them with their requests, and a slow commit can still add to a recent time range. |
| The catalog's `image` key | A restore of cell 0 could lose the key of another cell's files. |
| A new table for each command, dropped when it is archived | The first table would free nothing for a retention period, when the disk is nearly full. Deleted rows are reused after a vacuum. |
| The list of files in the store | A missing file would look like an empty result. |

A page's Bloom filter never forgets an ID, so reused pages would soon match every search. The deleting transaction rebuilds the filters of its pages. That is reasoned, not measured.

## The forecast

The net growth of the key tables is a sawtooth, so their rate comes from the last two partitions. Everything else is sampled hourly, inside the existing maintenance call.
SQL cannot read free space, so the thread that already polls it for writeback puts it in a file of the data directory.
