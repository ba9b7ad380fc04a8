# An added column makes running gateways answer 503

**Found by** the design review.

**Symptom.** After a column was added to `credentials`, valid credentials got 503 until the gateway restarted.

**Cause.** Connections cache prepared statements, PostgreSQL refuses one whose `SELECT *` has changed its result type, and the cache was never invalidated.

**Fix.** The statements for credentials and secrets name their columns, and a connection prepares any statement again after that error. The first release
still has the fault, so no migration may add a column to those two tables while upgrades from it are supported.

**Test.** `database::schema_changes::prepared_statement_outlasts_a_change_of_its_result_type`.
