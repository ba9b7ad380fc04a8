# A damaged base backup was restored without an error

**Found by** the model tester for the operator's tools, by reading.

**Symptom.** With one table file of a base backup truncated to its first page, `up` started normally, and the table had 226 of its 1,000 rows. In the runner's tables, that
forgets request IDs and entries.

**Cause.** PostgreSQL does not read `backup_manifest`, and neither `up` nor `accept-data-loss` did. Page checksums cover neither a missing page nor a zeroed one.

**Fix.** Both run `pg_verifybackup` before the first start, and refuse a difference. It checks only the directories that hold data, since a restore may edit the configuration
files. It does not parse the WAL, which may be in an archive; the server refuses a backup whose WAL ends too early. A manifest that has passed is renamed, because a start that is
interrupted has already changed files.

**Limits.** A backup on which another server has started cannot be checked.

**Cost.** A restore reads the whole backup once more.

**Test.** `damaged_table_file_is_refused_and_edited_settings_are_not`.

The tester of the manifest's check bypassed it by starting the members before `accept-data-loss`, so the agent now runs it too
(`member_does_not_start_on_a_backup_that_differs_from_its_manifest`). The check also refused a valid backup in tar format with a tablespace, whose
links only the server creates. The check now creates them from `tablespace_map`, and ignores what else is in a tablespace's location, such as `lost+found`
(`damaged_tablespace_of_a_backup_in_tar_format_is_refused`).

## A missing manifest

An interrupted copy can lack the manifest as well as table files. Such a backup is now refused, until the operator creates the file to which a verified manifest is renamed
(`backup_without_its_manifest_is_refused_until_it_is_accepted`).

Refusing every `backup_label` without a manifest would also stop a member after each copy or rewind, and every restore by a tool that has its own checksums. So the refusal applies to the
default label of `pg_basebackup`, which every documented procedure has, and members label their own copies. With another label and no manifest there is nothing to compare
(`known_issue_backup_with_another_label_and_no_manifest_is_not_checked`).

**Cost.** A backup made with `--no-manifest` needs the operator's consent. So does a member of an earlier release that was stopped between a full copy and its first start.
