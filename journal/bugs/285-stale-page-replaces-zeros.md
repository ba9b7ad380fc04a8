# A page from before a truncation returned in place of a page of zeros

**Found by** the model tester for the core. Release 0.3.0 has it too. Vacuum truncated a table, and concurrent inserts extended it with pages of zeros. The disk lost the write of one, whose block
still had its former contents, and the running primary returned 15 deleted rows.

## Cause

The entry for a page of zeros was 0, which also means that a page's version is unknown, and accepts any page.

## Fix

A page of zeros has its own version, which precedes every LSN. So the [rule for rewinds](166-page-from-before-a-rewind.md) applies to it: a newer page is damage up to the highest LSN that a truncation or a rewind has removed.

- A write, `posix_fallocate`, a base backup and a rewind record that version. A start also reads each page of which neither the map nor the LSN file has a version.
- A map still has the word 0 for it, because release 0.3.0 compares any other word with the page. A flag in the trailer says that each such word is a page of zeros.
- A crashed server can have written a page over the zeros, which replay restores in the buffer pool. So the agent, a base backup and the source of a rewind accept one above the redo LSN.
- An unlogged or temporary table has the hash of the zeros, because no map records its truncations.

Comparing every entry of 0 with the removed LSN was rejected by reasoning. It reports a healthy page whose entry was cleared for a write that a power loss has undone.

Not covered:

- A map has no flag while one of its pages has an unknown version, as during replay. If the server stops then, and the removed page returns before its start, that page is accepted.
- A copy of a rewound member accepts a discarded page in place of zeros until a checkpoint has passed that page's LSN.
- A full copy has no removed LSN, so it accepts a page from before an earlier truncation in place of zeros. The model tester of this fix showed that.

## Tests

The page guard's unit tests with `zeros` in their names. `tests/known-issues/core/stale_page_replaces_zeroed_extension.py` shows the fix on a cluster. It is not in CI, because its setup
needs contention for PostgreSQL's extension lock, which it cannot force.

## Cost

One bit of a map's trailer, which release 0.3.0 ignores and drops. The first write of an unlogged page takes the segment's lock, as later ones already did.
