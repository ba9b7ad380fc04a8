# Valid requests got 503 after several function errors

**Found by** the model tester for the runtimes. Release 0.3.0 served them.

**Cause.** A worker with [an earlier request's work](118-stored-context-after-a-failure.md) exits when it gets the next request. Three such idle workers used up that request's three executions.

**Fix.** The gateway requires a new worker for the last execution.

**Test.** `crashing_function_runs_three_times` in the gateway's attempt tests. **Cost.** A resume after the second abort of a request, even if a worker is idle.
