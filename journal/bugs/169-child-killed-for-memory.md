# A handler's fallback committed after the kernel had killed its child

**Found by** the model tester for the core.

**Cause.** The kernel kills only the largest process. The host polled for that once a second, and not before it used a result.

**Fix.** It reads the cgroup's count of kills when a result arrives, and aborts the execution.

**Open.** A kill for the host's shortage still counts as the function's fault, so it uses up a message's retries. Without cgroups, no kill of a child is seen.

**Test.** `sandbox::result_after_the_kill_of_a_child_for_memory_does_not_commit`. **Cost.** One `pread` for each request.
