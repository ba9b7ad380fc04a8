# A deposed primary's constraint gave a final error

**Found by** the model tester for earlier leads.

**Symptom.** 33 of 120 refunds of acknowledged payments got `Function.SqlTransactionFailed` for a deferred foreign key.

**Cause.** A fault of the function ended the transaction at once. The confirming lookup came later, as a new transaction, and could run on the successor.

**Fix.** That rollback now carries a replication barrier on its own ledger node, and the fault is final only if the barrier succeeds. The ledger node likewise confirms the faults that it reports itself.

**Test.** `violation_is_final_only_if_its_own_primary_confirms_it` in `crates/sql-endpoint/tests/ledger_failures.rs`.

**Cost.** One more batched lookup for each refused invocation.
