# A trial wrote into the live cluster, and a restore accepted later files

**Found by** the model tester for the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A live table lost 10 of 10 rows. | `cp -a` copies a tablespace's link, and only the data directory has a binding. | `--trial` refuses data with a directory outside `--data-dir`: a tablespace, `pg_wal` or the data itself. | `backups::copies::trial_with_a_link_to_its_originals_files_is_refused` |
| A trial of a `cp -al` copy wrote the original's files. | PostgreSQL writes in place, and a hard link also shares the binding. | `--trial` refuses a file with a second link. | The same |
| A trial replayed a `CREATE TABLESPACE` into the original's directory. | The WAL record has the location, and the server creates the link itself. | The trial's server preloads the page guard's library, whose `symlink` puts such a tablespace beside `data`. | `backups::copies::trial_replays_a_new_tablespace_into_its_own_directory` |
| A trial's payment was in the live ledger. | The copy's `members.json` named the live machine of a replaced member. | A restore removes it. | `restore::restored_member_uses_only_the_addresses_in_its_file` |
| Queries returned 10 deleted rows. | A copy that was written over later data kept its visibility maps, and the check read only the recorded files. | A table file that the shutdown did not record is refused. A member has no such record, so each start replaces a file by one with another name, and a mix has two. | `backups::copies::copy_that_is_written_over_later_files_is_refused`, `restore::members_copy_that_is_written_over_later_files_is_refused` |

A binding in each tablespace was rejected: one that was created since the last start has none, and neither has a backup of release 0.3.0.

A read-only `pg_tblspc` would have refused that replay on another machine too. Before it creates the link, the server still sets the location's mode, and creates its empty subdirectory there if that is missing.

**Cost.** A trial's tablespaces must be inside its directory, and `--trial` has the page guard's requirements. Each start syncs one more empty file.
