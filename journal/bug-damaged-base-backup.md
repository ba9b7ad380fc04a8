# A damaged base backup was restored without an error

**Found by** the model tester for the operator's tools, by reading.

**Symptom.** With one table file of a base backup truncated to its first page, `up` started normally, and the table had 226 of its 1,000 rows. In the runner's tables, that
forgets request IDs and entries.

**Cause.** PostgreSQL does not read `backup_manifest`, and neither `up` nor `accept-data-loss` did. Page checksums cover neither a missing page nor a zeroed one.

**Fix.** Both run `pg_verifybackup` before the first start, and refuse a difference. It checks only the directories that hold data, since a restore may edit the configuration
files. It does not parse the WAL, which may be in an archive; the server refuses a backup whose WAL ends too early. A manifest that has passed is deleted, because a start that is
interrupted has already changed files.

**Limits.** A backup without a manifest, or one on which another server has started, cannot be checked.

**Cost.** A restore reads the whole backup once more.

**Test.** `damaged_table_file_is_refused_and_edited_settings_are_not`.

The tester of the manifest's check bypassed it by starting the members before `accept-data-loss`, so the agent now runs it too
(`member_does_not_start_on_a_backup_that_differs_from_its_manifest`). The check also refused a valid backup in tar format with a tablespace, whose
links only the server creates. The tablespaces of such a backup are not checked.
