# No server started on a PostgreSQL without LZ4

**Found by** a model tester. `doctor` accepted that installation, and each server exited on `wal_compression = lz4`.

**Cause.** The settings named LZ4 unconditionally.

**Fix.** A single server and a restore ask the program, and otherwise keep PostgreSQL's default compression. A member refuses such a build with an error that names it, and `doctor` warns.
A fallback on a member was rejected: its peers may write WAL and rows that it cannot read.

**Test.** `server_without_lz4_runs_alone_and_is_refused_as_a_member`. It wraps an installed server in a script that rejects that value, so no real build without LZ4 has been tested.

**Cost.** Each start runs `postgres -C` once more.
