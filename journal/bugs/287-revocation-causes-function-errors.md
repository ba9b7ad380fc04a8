# `revoke` turned running requests into function errors and dead letters

**Found by** the model tester for the core, in a history check. A correct handler's `ConnectionResetError` was returned as a final function error.

**Cause.** Since the fix of bug 133, a revocation resets a running handler's connections. Only a commit met the fence, so an error or a read's response did not.

**Fix.** Once the host knows of the revocation, it aborts every execution of that version that has outbound destinations, whatever its result.

**Test.** `reset_by_a_revocation_causes_no_function_error`. **Cost.** None.
