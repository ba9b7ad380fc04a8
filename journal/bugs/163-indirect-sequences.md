# A restore skipped no value of a sequence behind a view or a routine

**Found by** the model testers for the operator's tools and for the core. After a restore, 20 of 20 requests got an earlier payment's number, through each of a view, a `SECURITY DEFINER` routine and such a trigger.

**Cause.** The restore selected sequences by the privileges of the function's own role.

**Fix.** `list_function_authorities` follows memberships, routines, triggers, views, partitions and foreign keys transitively. Taking every sequence of the database was rejected: it would stop other applications that no function reaches.

**Test.** `restored_sequences::sequence_behind_a_view_a_routine_or_a_trigger_repeats_no_value`.

**Cost.** A `SECURITY DEFINER` routine that functions may execute, which is PostgreSQL's default, adds all sequences of its owner. The backup cannot show a privilege that was granted after it.
