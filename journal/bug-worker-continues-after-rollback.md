# A worker served on after its committed blocks were rolled back

**Found by** the model tester for the clients.

**Symptom.** A hi/lo allocator reserved 20 invoice numbers, got `COMMIT`, and kept them in memory. Its execution then lost to a hedge. Up to 41 of 1,200 numbers were issued twice.

**Cause.** The worker stayed in the pool after any outcome, and its handler cannot learn of the rollback.

**Fix.** A worker terminates if a block that may have written was committed in an invocation that was not.

**Test.** `sql::session_state::worker_terminates_if_a_write_that_it_saw_committed_is_rolled_back`.

**Cost.** A resume after each such function error or lost hedge. A call of any function beyond a short list of built-in ones counts as a write.
