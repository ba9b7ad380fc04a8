# asyncpg could not use an array or an enum

**Found by** the model tester for SQL.

**Symptom.** Each such request failed with `SQL rule 4`.

**Cause.** Before a type lookup, the driver sends `SELECT current_setting('jit'), set_config('jit', 'off', false)`. A session value was accepted only in a list of nothing but `set_config` calls.

**Fix.** That list can also have `current_setting` of a constant.

**Test.** `sql::default_pools::python_drivers_commit_in_new_and_reused_workers`.

**Cost.** None.
