# A script ran its `ROLLBACK` before its syntax error

**Found by** the model tester for SQL.

**Symptom.** After `BEGIN` and the script `ROLLBACK; SELEC 1`, an insert committed that a server refuses.

**Cause.** A script's syntax was checked first only after `COMMIT`, `END` or `SAVEPOINT`.

**Fix.** It is also checked after `ROLLBACK`, `ABORT` and `RELEASE`. After `BEGIN` it is checked only once the script has failed, and the block is then undone.

**What failed.** Checking first after `BEGIN` too would have made the server log an error for each healthy script. It also showed that the check ended a backend with `exit_on_error`, which is now off for it.

**Test.** `sql::comparison::examples::script_with_a_syntax_error_runs_no_transaction_command`.

**Cost.** Two round trips for such a script.
