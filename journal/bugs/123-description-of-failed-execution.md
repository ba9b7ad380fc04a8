# A JDBC statement returned other columns after a migration

**Found by** the model tester for SQL.

**Symptom.** Each later request of a worker committed "charged 50, fee 4950".

**Cause.** The driver keeps the RowDescription that precedes an execution's error. The endpoint did not, so it never compared that statement's columns.

**Fix.** It stores that description, and also checks the rows that precede an error.

**Test.** `sql::session_state::description_of_a_failed_execution_is_checked_after_a_migration`.

**Cost.** None.
