# Temporary files and prepared transactions

## Problem

PostgreSQL verifies nothing in `pgsql_tmp`. With one changed byte in a tuplestore's file, `CREATE TABLE AS` committed a wrong row on all three members.
A start also forgets a prepared transaction whose file in `pg_twophase` is missing. The [page guard](page-guard.md) covered neither.

## Temporary files

| Option | Verdict |
|---|---|
| `temp_file_limit = 0` | Large sorts, index builds and migrations would fail. |
| A tablespace on `tmpfs` | A query could exhaust the primary's memory, and the agent would need a mount. |
| A checksum inside each block | An old block has a valid one, and a sort reuses blocks. A short or missing file passes too. |
| Maps on disk, as for temporary tables | They assume whole pages, but a tuplestore reads and writes at any offset. A disk can revert a map together with its block. |
| **Each file's size and block hashes in memory** | Chosen. No such file outlives its server. |

The table is a sparse `memfd` that backends inherit, so parallel workers verify each other's files. A path's hash selects a region, and `unlink` frees it.
It takes 0.1% of a file's size, and at least 4 KiB. A read adds two system calls and a write up to four. An unaligned one reads and verifies the whole blocks, so that no new hash covers a damaged byte.

Damage fails the statement with an I/O error. Ending the server, as for a table, would protect nothing more, because no other transaction uses the file.

## Prepared transactions

A map for `pg_twophase` would have to survive restarts, copies and rewinds, for a feature that clonesafe does not use and that functions are refused.
Members now run with `max_prepared_transactions = 0`, PostgreSQL's default, on their command line. A cluster that had raised it keeps the value until all three members restart together,
because a standby needs its primary's.
