# One function filled a gateway's limits on logs, feeds and migrations

**Found by** the model tester for clients. With 16 followers of one function's log, 128 readers of its feed and two of its migrations, another function's commands got 429 or waited.

**Cause.** Each limit was one semaphore for all functions, as was that on deployments.

**Fix.** Above each former limit, as many calls again are reserved for the functions that have less than an eighth of it. A smaller share would refuse clients that work today. A function has one of the two migration runs.

**Tests.** `function_that_fills_the_shared_count_leaves_the_reserve`, `waiting_call_blocks_no_other_function` and the script `clients/one_credential_fills_shared_limits`.

**Cost.** Those calls can take twice the memory. Nine functions together can still fill a limit, and two the migration runs.
