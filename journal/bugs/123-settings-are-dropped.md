# Settings with unusual names or values were dropped

**Found by** the model tester for SQL.

**Symptom.** `SET transaction_context.merchant_id`, `SET transfer."from"` and `SET app.tenant = "default"` succeeded, and later rows lacked the value.

**Cause.** Every name with the prefix `transaction_` was skipped, and a quoted identifier was taken for a keyword.

**Fix.** Only the three transaction modes are skipped, and a quoted identifier equals no keyword in any command. A `SET` whose value cannot be read back by its name now fails.

**Test.** `sql::comparison::examples::setting_with_an_unusual_name_or_value_lasts_as_on_a_server`.

**Cost.** None.
