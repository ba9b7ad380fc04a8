# A late rejection answered the next caller with another card number

**Found by** the model tester for the runtimes.

**Symptom.** A promise that a committed Node handler did not await was rejected during the next request, whose caller got that message as a final function error.

**Cause.** The runtime posted every uncaught exception to the running invocation.

**Fix.** It posts one only if the running execution owns the code that threw. Otherwise it logs the stack trace and exits, and the gateway runs the request again.

**Test.** `runtimes::node_late_work::late_error_does_not_answer_the_next_request`.

**Cost.** An uncaught exception in work from initialization is no function error any more, but an exit of the worker.
