# Migrations applied twice, changed data or were lost

**Found by** the model testers for SQL and for a new user's work. The tests are in `crates/sql/tests/migrations.rs`, unless named otherwise.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A renamed file ran again after an edit | The history kept the old name | The record gets the new name. A new file with the description or the first number of a missing one is refused, which covers a renaming and an edit in one step, and renamings that 0.3.0 accepted. | `renamed_file_is_refused_after_an_edit` |
| A file saw the previous file's temporary table | Only `RESET ALL` separated files | Each file gets a new session. `DISCARD ALL` would not apply a role's new defaults. | `file_sees_no_temporary_table_and_every_default_of_the_previous_file` |
| CR LF in a string became LF | The text that was normalized for the checksum also ran | Only a file whose lines all end with CR LF is converted. Never converting would give one checksum two results. | `carriage_return_in_a_string_is_data_unless_every_line_ends_with_one` |
| Concurrent commands applied 3 before 2 | The order was checked outside the transaction | The transaction locks the history, and starts again if its size has changed | `concurrent_command_applies_no_file_before_a_lower_one` |
| A file that a failover lost was reported as applied | The final barrier was resent to the new primary | The command fails if the primary has changed | `migration_that_a_failover_has_lost_is_not_reported_as_applied`, in the ledger's tests |
| `standard_conforming_strings` and `statement_timeout` were ignored | The whole file was one `EXECUTE` in one statement | The file is split into segments after such a setting. They are still one message and one transaction. | `setting_applies_to_the_next_statement` |
| `SET lock_timeout = '10s'` made live requests fail (bug 152) | The bound was only a default | Each segment starts by limiting it | `script_can_only_shorten_its_lock_timeout` |
| An appended `allow-data-loss` counted as a change (bug 149) | It needs a line break that the file lacked | That earlier checksum is accepted too | `edits_that_the_runner_asks_for_are_no_change` |

Refusing the three settings was simpler, but many correct files start with them. A segment for every statement would give a dump thousands of subtransactions.

The fix's tester showed that `'O\'Brien'` under `standard_conforming_strings = off` hid a later `SET` from the splitting. Such a file is refused, as before.

**Open.** A file that gets another first number, description and text in one step cannot be told from a new one. Refusing every new file while an applied one is missing would stop all users who delete old files.

**Cost.** One login for each new file. Stored checksums are unchanged. With names such as `2026_03_31_a.sql`, an applied file must stay for as long as new ones have its year.
