# A backup copied a sector of garbage and passed verification

**Found by** the model tester for the core. The first sector of a page was overwritten on a running primary. `pg_basebackup` and `pg_verifybackup` succeeded, and the restore failed.

**Cause.** A base backup skips the checksum of a page whose LSN is above the backup's start, and random bytes nearly always have such an LSN. The page guard leaves a page with a wrong checksum to PostgreSQL.

**Fix.** If a WAL sender reads a page with a wrong checksum and an LSN beyond the end of the WAL, the guard clears that LSN in its buffer. PostgreSQL then verifies the page, and fails the backup as for any other
checksum error. A page that is read beside its write has a real LSN, and is still skipped. A member's copy is a base backup too, so it no longer passes such a page on.

Ending the server instead would have made one unreadable page an outage, and would have prevented a backup with `--no-verify-checksums`.

**Test.** `base_backup_fails_on_a_page_whose_header_is_garbage`. **Cost.** Each guarded read tests one flag. Servers that `clonesafe` does not run are not covered.
