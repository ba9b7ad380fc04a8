# Hooks were silently skipped

**Found by** the model tester for clones. Twenty workers shared one session key although a hook to replace it was registered.

**Cause.** The Python SDK called each hook and dropped the result, so the body of an `async def` never ran. It iterated
over a copy of its lists, so a hook that another hook registered was missed. Under `awslambdaric` nothing read the lists.

**Fix** (`sdk/python/src/clonesafe/_hooks.py`, `_aws_runtime.py`).

- A coroutine or generator function is refused at registration, also through `snapshot_restore_py` under `awslambdaric`. A
  plain wrapper that returns a coroutine fails when it is called. Awaiting the hook was rejected: the SDK would have to choose
  an event loop, and a client that the hook creates would be bound to a loop that the handler does not use.
- Both lists are drained until they are empty. A hook that is registered after its phase, by a loader thread or a lazy import,
  runs at once.
- Under `awslambdaric` the SDK's functions forward to `snapshot_restore_py`. Under any other runtime they raise. Child processes
  import the function's modules again and must not raise, so the runtime marks itself in the environment.

A pinned root filesystem has no `sitecustomize` of ours. There, [the checkpoint wraps the restore hooks](131-asynchronous-hook-in-a-pinned-root.md).

**Tests.** `sdk/python/tests/test_hooks.py`; in `tests/system/python_hooks.rs`, `hooks_that_hooks_register_run_under_both_runtimes`
and `async_hook_fails_the_deploy_under_both_runtimes`.

**Cost.** A function with such a hook now fails its next deploy. The fix needs a new deploy.
