# A server whose control file had reverted lost its later commits

**Found by** a model tester for the database. `pg_control` was replaced by its copy from an earlier clean shutdown, as after a lost write of the disk.

**Cause.** That file says that no replay is needed. The server started at the old checkpoint, overwrote the later WAL and reused its transaction IDs. The page guard accepts a manifest that is newer than the stamp, because a crash leaves one too.

**Fix.** Before a single server or a restore starts, a WAL record that follows the shutdown checkpoint sets the file's state to "in production". Crash recovery then replays every later commit.
If that checkpoint's segment is gone, PostgreSQL refuses to start. A member starts as a standby, which always replays.

**Test.** `server_whose_control_file_has_reverted_keeps_its_later_commits`. **Cost.** Each start reads two WAL records.
