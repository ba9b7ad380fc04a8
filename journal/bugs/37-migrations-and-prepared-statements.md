# Migrations ran twice or out of order, and prepared statements were misread

**Found by** the model testers for the connectors and for the clients.

**Symptom.** After a migration, pgjdbc read a balance of 100 as 50000, and a driver that sends a format for each column failed with 08P01. A renamed file was applied again. `2.10` applied before `2.2`,
and a lower number after a higher one. Other tools' undo files and sections ran, and dropped 100 of 100 rows. On a database with another time zone, a change to `timestamptz` moved every row by 13 hours.

**Cause.** Result columns were compared only with a statement's description, while pgjdbc caches a portal's. The history was matched by name alone. Migrations lacked the time zone of invocations.

**Fix.** A statement remembers its last portal's columns, and result formats are padded for appended columns. A new file needs a higher version than all before it, which also refuses every undo file.
A version is all leading numbers: dated names such as `2026_03_31_a.sql` share their first one, and must keep working. A file with the text and the first number of a missing one counts as renamed.
More down markers are refused, and both kinds of backend share their options.

The model tester for clients then ran the down sections of Atlas, micrate and rambler, and a run with variants of a script showed that CR line ends hid every marker. Those are refused too. So is any
comment that ends in `down` if one with the same text and `up` precedes the first statement, and the next statement deletes rows or a column.
Without that last condition, the model tester for the fix had a file with `-- Round up` and `-- Round down` refused, even one that was already applied (`pair_of_comments_around_no_deletion_is_accepted`).
An unlisted tool's down section that starts with another statement cannot be told from such a file, and still runs (`known_issue_down_section_of_an_unlisted_tool_is_accepted`).
CR line ends had also made a leading comment hide all of `requirements.txt`.

**Tests.** `migration_order::tests`, `migrations::tests`, `sql::session_state::statement_that_was_described_as_a_portal_is_not_misread_after_a_migration` and
`sql::operations::migration_has_the_time_zone_of_invocations_and_may_lock_an_append_only_table`.

**Cost.** Two files with one version no longer apply to a new database. Rename the second, as from `2_b.sql` to `2.1_b.sql`.
