# A routine's session setting was dropped

**Found by** a review of the journal, and shown by the model tester for SQL.

**Symptom.** Rows lacked the tenant that a routine had set with a command from a table, or with `format('SET app.%1$I = %2$L')`. A recognized setting also ended silently with its invocation.

**Cause.** `classify_source` knew neither form, and rule 4 applied only within one invocation.

**Fix.** Both forms count as session settings. If a schema has one, a worker that keeps its connection gets no further request. A host scans for that at most once a second.

**What failed.** The first pattern took any `EXECUTE` beside a `FROM` for a command from a table, and a model tester showed five harmless routines that it refused. The executed value must now come from a query.
A setting from an extension's routine, or from a routine that executes its argument, still ends with its block (`known_issue_session_setting_that_no_source_shows_ends_with_its_block`). PostgreSQL lists no custom
settings, and shows a value's scope only after the real `COMMIT`. Counting every `EXECUTE` would refuse the second block of each function with dynamic SQL.

**Test.** `sql::indirect_settings` and `source_classes`.

**Cost.** Each request of such a function is a resume, unless it closes its connection.
