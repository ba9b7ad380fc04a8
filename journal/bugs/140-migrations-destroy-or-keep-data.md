# A migration's losses and leftovers

**Found by** the model testers for SQL and for a new user's work.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A failed file's `setval` repeated invoice numbers | A rollback does not undo `setval` | `ALTER SEQUENCE` first gives the role's sequences new files, which only a commit keeps | `rollback_undoes_setval` |
| `DROP ATTRIBUTE` and `lo_unlink` needed no comment | The comparison had only tables and sequences | It also has composite types that a table stores, and the catalogs of large objects | `migration_that_destroys_data_is_rolled_back` |
| A routine with `table_schema = 'public'` summed no table | Only `public.NAME` was refused | A separate `public` is refused in a routine or view that deals with schemas or runs dynamic SQL | `crates/sql/tests/pg_dump.rs` |
| A dump with a partitioned table was refused (bug 149) | Indexes were not among the moved objects | They are | The same |

An earlier attempt refused every separate `'public'`. That hit `visibility text DEFAULT 'public'`, and its remedy changed the checksum of an applied file. The marker `U&'public'` is now no change.

The fix's tester found two regressions in its first form. A `setval` on a new table locked every sequence, and stalled other tables' inserts; a named sequence is now locked alone.
A column such as `schema_version` made a default of `'public'` count as the schema; only whole words in routines and views do now.

`migration_is_repeated_after_a_lock_timeout_only_if_it_used_no_sequence` expected the values that a failed `setval` left. It now expects them to be undone.

A `setval` in a trigger or behind a second routine stayed too. A recursive query now follows routines, triggers, defaults, checks, views, partitions and cascading foreign keys from each stored `setval` to the script
(`rollback_undoes_indirect_setval`). A table counts only in a statement that can fire its trigger, because locking all sequences in every migration would stop all inserts for a whole backfill
(`script_that_reaches_no_setval_locks_no_sequence`). Such a script is repeated after a lock timeout, since its rollback is complete.

**Open.** A `setval` on another role's sequence, or behind a computed name of a routine or table, stays after a rollback. A `'public'` that reaches a schema lookup through a variable, a table or another routine is not found.

**Cost.** A file with `setval` blocks `nextval` on that sequence until its end, or on all of the role's if it computes the name. `CLOSE ALL` in a file fails it.
