# joblib's processes exit if psutil is installed

**Found by** the model tester for clones. **Open.**

**Symptom.** `joblib.Parallel(n_jobs=2)` raises `TerminatedWorkerError` in a worker.

**Cause.** If psutil is installed, each process of joblib's default backend, loky, calls `psutil.Process(pid).memory_info()` after its first job, to detect
leaks. A worker has no `/proc/PID`, so that raises `NoSuchProcess`, which loky does not catch. Without psutil, the same function succeeded in 6 of 6 requests.

**Why it is open.** It needs `/proc/PID`. [The journal of psutil's failure](libraries-that-abort-in-the-sandbox.md) has the attempt that was undone.

**Test.** `known_issue_process_of_a_pool_cannot_read_its_memory_usage` in `tests/system/introspecting_libraries.rs`.

Later, [a library in the guest](../decisions/ordinary-root-filesystem.md) supplied that file, and the test became `psutil_finds_a_worker_and_the_processes_of_its_pool`.
