# A restored cell served a version on the schema from before its migration

**Found by** the model tester for the operator's tools.

**Symptom.** Cell 1 was restored to before a unique index. The current version relied on it through `ON CONFLICT DO NOTHING`, and acknowledged five refunds of one order.

**Cause.** The cell imported the present versions, and the catalog had no record of migrations. With one database, a restore takes both back together.

**Fix.** `migrate` and `deploy` store the size of the function's history in its placement, in cell 0. A restored cell opens no backend for the function until it has the catalog and that many migrations.
Refusing every function with a version from after the backup would also have stopped those whose schema is complete.

The fix's tester showed that `migrate` in an older checkout lowered the count and ended the refusal (bug 300). That command now fails, and records nothing.

**Test.** `cells::backups::restored_cell_runs_no_sql_on_a_schema_that_lacks_a_migration`.

**Open.** The catalog has no count for a function that was last migrated through release 0.3.0. `status` does not name the function; its 503 and the logs do.

**Cost.** With several cells, `migrate` has one more commit and copy of the catalog. In a restored cell, a new backend has one more query.
