# An `async def` restore hook never ran in a pinned root filesystem

**Found by** the model tester for the open leads.

**Cause.** `awslambdaric` only calls a hook. The SDK's check is installed by a startup file, which a pinned root filesystem lacks.

**Fix.** The checkpoint wraps each registered restore hook. One that is a coroutine or generator function, or returns a coroutine, fails the restore, and so the deploy.

**Test.** `deploy::pinned_generators::asynchronous_restore_hook_is_refused_in_a_pinned_root`. **Cost.** None.
