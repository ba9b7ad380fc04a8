# The lookup runs beside the resume

**Problem.** An idle cold request waited about 3.5 ms for its lookup before a host began the grant, the restore and the hooks.

**Decision.** The gateway sends its first dispatch with the lookup, and confirms it after a miss. The attempt's state machine is unchanged: it learns of that dispatch only when it asks for one,
so a refusal or a lost connection before the miss counts for nothing. A cold request then has as many round trips as a warm one: 7.3 and 7.1, with grants from ranges, on a busy machine. Its own gain was not timed.

| Question | Chosen | Rejected |
|---|---|---|
| A host of release 0.2.0 | The request travels in a new field, so that host sees only the cancellation of an unknown call. The stream's response names the capability. | A flag in the request, which that host would ignore, and so run the handler |
| Warm requests | No speculation after a warm start, and a host that reuses the version's workers waits for the miss first | Holding a warm worker during the lookup, which needs more workers and saves nothing |
| A stalled gateway or ledger | The worker ends after 1 s, and the request waits without one | Holding slots until the deadline |
| A retry storm | A hit costs eight misses, and at most 256 lookups have a worker: at most 17 resumes for 300 retries in a row | No budget |

## What else was tried

A profile of a release build is flat. In a gateway at 600 warm requests/s, the kernel has 34%, Tokio 12%, HTTP/2 and HTTP 13%, the allocator 8%, the invoke path 6% and the router 5%. No function of ours reaches 1%.
Thread counts, the accept loop, TLS, batching and the allocator equal those of commit f6590a6, so its speed did not come from them.

Commits, lookups and grants were carried over one stream for each connection, as dispatches are. The guess was 160 µs less for each call. Medians of three alternating runs, in µs for each request, in a test build on a busy machine:

| | Gateway | Host | Lease | Ledger |
|---|---|---|---|---|
| Cold, unary; streamed | 2,837; 2,700 | 4,312; 4,000 | 975; 937 | 2,850; 2,862 |
| Warm, unary; streamed | 1,021; 1,034 | 843; 837 | | 1,031; 1,021 |

The ranges overlap, so those 300 lines were not added to the commit path.
