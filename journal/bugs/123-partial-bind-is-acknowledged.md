# A partly sent write was acknowledged

**Found by** the model tester for SQL.

**Symptom.** A handler returned during the Bind message of a statement from the image. It was acknowledged without its row.

**Cause.** Only Query and Parse messages marked a connection as having sent a statement.

**Fix.** Bind does too.

**Test.** `sql::boundaries::partial_bind_of_a_statement_from_the_image_fails_the_response`.

**Cost.** None.
