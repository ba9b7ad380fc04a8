# A worker served on after its committed blocks were rolled back

**Found by** the model tester for the clients.

**Symptom.** A hi/lo allocator reserved 20 invoice numbers, got `COMMIT`, and kept them in memory. Its execution then lost to a hedge. Up to 41 of 1,200 numbers were issued twice.

**Cause.** The worker stayed in the pool after any outcome, and its handler cannot learn of the rollback.

**Fix.** A worker terminates if a block that may have written was committed in an invocation that was not.

The same tester found a second case. In `gather(debit, credit)`, the debit raised while the credit's task was between two statements. That task resumed in the next
request, and 10 of 10 credits committed. The host sees only idle connections then, so a worker also terminates after any handler error, even before its first statement. An invocation that got
no backend does not count, or an overloaded pool would cause a resume for each refusal.

That caused an outage, which another model tester found: with a reset connection in the image, each new worker failed its first request and was terminated, so 0 of 30 succeeded.
A worker now survives one error for each such connection. The two bugs above remain for those errors.

**Test.** `sql::session_state::worker_terminates_if_its_handler_fails_or_its_writes_are_rolled_back`.

**Cost.** A resume after each function error of a function with `[sql]`, and after each lost hedge. A call of any function beyond a short list of built-in ones counts as a write.

**Still open.** A reset connection excuses an error even if a restore hook has replaced it: the model tester of the final history check saw 5 of 10
declined transfers store the credit of a task that they had left running. Counting only the connections that are still open after the hooks is the next step.
