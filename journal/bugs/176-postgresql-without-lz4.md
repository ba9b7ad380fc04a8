# No server started on a PostgreSQL without LZ4

**Found by** a model tester. `doctor` accepted that installation, and each server exited on `wal_compression = lz4`.

**Cause.** The settings named LZ4 unconditionally.

**Fix.** A single server and a restore ask the program, and otherwise keep PostgreSQL's default compression. A member refuses such a build with an error that names it, and `doctor` warns.
A fallback on a member was rejected: its peers may write WAL and rows that it cannot read.

**Test.** `server_that_rejects_lz4_gets_no_setting_with_it`, which wraps the installed server in a script.

**Cost.** Each start runs `postgres -C` once more.
