# A test lifted a suspension before its cause had ended

**Found by** a run of all tests on a machine with a load average above 100.

**Symptom.** `function_is_refused_the_locks_of_the_runner_or_else_suspended` found its function suspended just after it had lifted the suspension.

**Cause.** The test dropped the offending request as soon as the function was suspended. The termination of a backend is a transient failure, so that request ran again.
The logs show that a new backend was terminated for the lock 0.1 s after the first. The second suspension was correct.

**Fix.** The test waits for the request's final response as well as for the suspension. Its assertions are unchanged.
