# The page guard

## Problem

PostgreSQL takes a short file for a small table, a page of zeros for an unused one, and an old page for the current one. A primary's next change to such a page
replaced the intact copies on both standbys. The agent's [scans](../bugs/23-truncated-table-file.md) shortened that window to seconds, and could not close it. They also
read the whole database before each start, and had to explain every shorter file from the WAL, which caused most of their wrong findings.

## Options

| Option | Result |
|---|---|
| Standbys refuse records that initialize a live page | Unsound. An old page lost 50 of 100 rows through an ordinary full-page image, and a zeroed page lost all through `VACUUM`. |
| Require storage with checksums | One faulty ext4 disk could destroy three copies. |
| A patched server | Users could no longer install their distribution's PostgreSQL. |
| **A library under `LD_PRELOAD`** | Chosen. It is unsafe code, and depends on which functions of libc the server calls, so members refuse untested versions. |

## Rules

A *table* in memory has each page's version: its LSN, or a hash. A segment's *map* on disk has the versions at the file's last sync. Neither claims more than the file has.

1. A read that contradicts the table, or a file that is shorter than it says, ends the process. A page with a wrong checksum does not, because PostgreSQL refuses it anyway.
2. A write raises the table afterwards, and a sync replaces the map. A lower version, a truncation or a removal is synced to the map first.
3. A map has a checksum and a generation. A *manifest* lists the generations, and is replaced before each checkpoint's `pg_control`, which has its generation as a *stamp*.
   Under a stamp, a missing, corrupt or older map or manifest is damage.
4. Before a start, the agent loads the table from the maps, without the LSNs above the redo LSN. Replay restores those pages without reading them.
5. A report only restarts the server. The agent then reads that file under rule 4, so a race in the guard would cost no copy.
6. Commit log, multixact and visibility map pages have a hash instead of an LSN, and each write of one is synced.
   Subtransaction pages and temporary and unlogged tables have one too, without syncs, because a restart discards them. A zeroed page of `pg_subtrans` had made committed rows count as aborted.
7. `pg_basebackup` and `pg_rewind` run under the guard too, so their result has maps from its first moment.
8. A page of zeros has [its own version](../bugs/285-stale-page-replaces-zeros.md), which precedes every LSN. The entry 0 means that the version is unknown.

## What the first design got wrong

| First design | Fault | Second design |
|---|---|---|
| Entries below the redo LSN are durable | An index build and `CREATE DATABASE` write files that no checkpoint syncs, so a power loss would have counted as damage. | The header of rule 3 |
| Shared mappings of 1 MiB for each segment | A full disk raises SIGBUS, and `tar` of an empty database's 700 maps takes 700 MiB. | Plain files that grow with the segment |
| Clear the entries before a start | A crash of the agent would lose the evidence that pages are newer than the WAL. | A flag in the entry |
| Maps beside the data directory | Replacing the data and its maps is not atomic. | Inside it, under a name that copies skip |
| Maps stay valid while the member is stopped | An earlier release or `postgres --single` truncates files without them. | A marker in `pg_replslot`, which any server without the guard removes at its start |
| A scan builds the maps after a copy or rewind | It accepts whatever the disk has lost until then. | Rule 7 |
| Replace `pread` and `pwrite` | A rewind's source reads with `fread`, and a backup omits a missing file without opening it. | `fread` and `opendir` check too. |
| Hash the caller's buffer | Other backends change a commit log page during its write. | The hash and the write use one copy. |
| Write the library into the member's directory | That can be a `noexec` mount, or the faulty disk. | A sealed `memfd` |

A model tester then found five more:

| Fault | Second design |
|---|---|
| A running primary's disk lost every write of an interval, so pages and entries agreed, and an update removed 10 rows from all members. The scans had kept their versions in memory. | A table of 64 MiB in memory has the server's recent entries. A map that is behind it is damage. A restart first dropped that table unchecked, so the agent compares it every 5 s and after each server. |
| `nextval` changes a page 32 times under one LSN, so a lost write repeated IDs 6 to 10. | A sequence's version includes its count of reserved values. |
| The background scan restored a lost map's entries without its header. Rule 4 then took them for unsynced, and accepted a zeroed page: 81 of 1,000 rows were lost. | The agent writes no map beside a server. Lost entries restart the member, which reads that file. |
| A base backup reads a tablespace by its absolute path, unchecked. | The guard resolves the links in `pg_tblspc`. |
| A page with its first 4 KiB zeroed passed as unreadable, but a base backup takes it for a new one. | It counts as zeroed. |

## Lost evidence

The second design still accepted a page that was lost together with its map entry, its map or the marker. The cause was one: an entry of zeros, a missing map and a missing marker
all meant "unknown", and a map that changes in place cannot have a checksum that survives a power loss. Rules 1 to 4 replaced it.

| Option | Result |
|---|---|
| A checksum in each entry | It finds a zeroed entry, but not one that has reverted with its page. |
| One file with all versions at each checkpoint | 1 GB for each checkpoint of a 1 TB database, and a log of truncations |
| Keep the marker, and record `pg_control`'s contents beside the maps | That record is lost with the maps. |
| **A stamp in the padding of `pg_control`'s first sector** | Chosen. Every unguarded program writes zeros there, also `pg_resetwal` and release 0.2.0. A disk that reverts it reverts the checkpoint too, which is an old disk. |

That removed the marker, the suspended entries, the comparison of the maps with memory, and the report "lost writes to the page maps", which a concurrent report could overwrite.
Each path now has its own report, and a lost one hides nothing. A read opens no file. The price is 16 bytes of memory for each page and 4 KiB for each file, and four syncs instead of two when a
commit log or visibility map page is overwritten. Two paths share a region of the table with a probability of 2^-40, and then hide each other's versions.

A minimum version for unlogged pages would have found a zeroed page but not an old one, so they are hashed. `pg_basebackup` writes a tablespace before its link, so those versions have a provisional path until the copy ends.

A server with a damaged `pg_filenode.map` or `PG_VERSION` keeps its sessions, so the agent's probe saw nothing. Each round now verifies the four such files that a node's connection needs.

## Pages that are newer than the WAL

After a power loss, a page can be on disk without its entry. If the disk has also lost the end of a primary's WAL, that page is the only evidence, so a crashed
primary still reads every page if the kernel's boot ID has changed. A synced flag for each segment, or a synced bound on the written LSNs, would avoid that read. Both are unsound:
a disk that has lost synced WAL can have lost that write too. Not tried: let the guard refuse, at its first read, a page that is newer than both its version and the WAL's end at the crash.

The agent no longer syncs a running server's files, so it cannot [consume a write error](../bugs/consumed-write-error.md).

## Cost

pgbench at scale 10 with 8 clients, on PostgreSQL 15 and four cores of a machine with a load average of 70 to 110. A server with the guard and one without ran at the same time, three times for 8 s.

| Workload | Transactions a second | The server's CPU time for each |
|---|---|---|
| TPC-B, all data in buffers | −4, −2, −3% | +8, +6, +8% |
| TPC-B, 16 MB of buffers | −6, −2, −6% | +15, +6, +11% |
| Point reads, 16 MB of buffers | −6, −8, −8% | +25, +24, +27%, or 9 to 11 µs |

Alternating runs were too noisy: the first row ranged from −25% to +412%, the second from −12 to 0%, and the third from −30 to +1%. A prototype with shared mappings measured −3 to +6%.
These figures and the next section's are of the second design, in which each read opened, read and closed its map.

## False reports

Three members on ext4 loop devices ran pgbench, DDL, checkpoints and base backups. A power loss synced a random subset of the data files and maps, and then shut the filesystem down without
flushing its journal. 77 such losses and 12 kills on PostgreSQL 15 and 18, with 9 rewinds, gave no report. The guard's tests pass on versions 15 to 19.

On a saturated disk, the serial syncs of an empty database's first maps took 22 s, as long as `initdb`, and three tests timed out. They now run on 16 threads.

One false report came from the check of WAL page headers. It kept the number of a closed descriptor, and cleared two bytes of a commit log page that was read through it. `close` now forgets that number.
