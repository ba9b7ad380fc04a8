# Node and Java accepted hooks that nothing ran

**Found by** the model tester for the runtimes.

**Cause.** Registration only appended to a list that the SDK's own runtime reads. Under `command`, or in a second copy of the Java SDK, nothing reads it.

**Fix.** As in Python, registration throws in a sandbox unless the runtime has declared itself. Node's child processes inherit the declaration.

**Test.** `runtimes::refusals::hook_is_refused_under_a_command_that_would_not_run_it`.

**Cost.** A JVM that a Java worker starts cannot register a hook either.
