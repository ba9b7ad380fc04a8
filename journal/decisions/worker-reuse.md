# A worker with `[sql]` is reused only after its own commit

**Problem.** A statement joins whichever invocation is running, so a thread of a failed execution could commit with the next request. The host kept a worker after
an error if Python reported no other work, or if the handler had read one of the image's reset connections. It also kept one whose response had not committed, if no
block had written. Each round of testing found work that the report missed.

| Option | Outcome |
|---|---|
| One invocation for each worker | Correct, but a cold 2 GiB Python request costs 25 to 55 ms of CPU |
| Reuse without other threads, children or timers | Unsound: a pending asyncio task changes none of those counts |
| Bind each connection to an execution | Sound, but it breaks every pool |
| Reuse only after the worker's own commit | Chosen. It needs nothing from the runtime. |

The host sets a flag when it delivers a request, and only the outcome `Committed` clears it. Python's report remains for handlers that commit. The polling of reset
sockets and the report `none` are deleted.

**Staged entries** need no such rule: each call names its execution, and gets 409 once that has ended.

**Costs.** Every function error, lost hedge and timeout in the backend queue costs a resume. A handler that fails once in each new worker fails always. `deploy` therefore
runs each probe as a worker's first request. It cannot see a later migration that outdates a prepared statement of the image.

**Tests.** `tests/system/sql/background_work/uncommitted.rs`. With the fault `reuse_uncommitted_worker`, all four kinds of failure write in the next request.
