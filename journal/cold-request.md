# The cold request on separate machines

## Problem

On twenty machines a resume took 2 ms of work, and a cold request 40 ms: ten round trips in series, and two replicated
transactions. The rate stopped near 9,000 resumes/s with the hosts mostly idle. [Performance](../docs/evaluating/performance.md#separate-machines)
has the results and the cluster, and [architecture](../contributing/architecture.md) the design.

## What each change gained

One run each, in ms, on one cluster. A burst's p99 varies by about 20% between runs of one build, so only the idle column ranks the rows.

| Build | Idle p50 | Burst p50 | Burst p99 |
|---|---|---|---|
| 488863d | 38.4 | 73.5 | 121 |
| Grants from reserved ranges, and the takeover in the first commit | 33.3 | 65.2 | 109 |
| Ranges, and the lookup beside the resume | 26.0 | 62.6 | 121 |
| Ranges, and the commit from the gateway | 22.9 | 45.0 | 83.1 |
| All three | 21.9 | 49.0 | 77.8 |

Both commit paths were built. The gateway's is the default. The relay through a ledger node stays, as `--relay-commits`, for a
gateway without database connections. Once the gateway does its own lookups, overlapping them with the resume gains only 1 ms.

A start that only waits for its grant no longer counts against the CPU limit. That was timed only together with the batch limits
below: 16,025 and then 17,269 resumes/s.

## Wrong guesses

| Guess | Result |
|---|---|
| A worker can take its next request before its commit's result | Its commits then share the lock on its slot's row. That made 395,000 multixacts, and the warm rate fell to 11,800–15,900/s. Reverted. |
| The tail of `resume` in a burst is the restore | It was the host's limit poller, which took 0.6 cores with 800 idle workers. It now reads only workers whose CPU clock has advanced. p99 fell from 30 to 10–13 ms, but the hosts were also restarted. |
| More concurrent batches shorten the burst | Limits of 4 + 12 and of 3 + 2 gave the same burst, and the smaller ones a higher rate near 19,000/s. They may be too few for a table whose inserts wait for the disk. |
| The WAL flush is slow | It takes 0.85 ms. Dropping the WAL from the page cache gained nothing. |
| TLS tickets, CPU affinity or more runtime threads speed up 5,000 new connections | No clear gain from any. |

## Rooflines

| Stage | Measured | Bound |
|---|---|---|
| Idle request | Five round trips of 2.5–3.6 ms, a resume and a flush | 15–21 ms |
| Burst, in the client | About 17 ms for TCP and TLS before the gateway has the request | A p50 near 35–40 ms |
| Primary | About 290 µs of CPU for each commit | 27,000/s on 8 cores |
| WAL | 2.9 kB for each commit, against 2.0 kB without the index of unique values | 58 MB/s for each standby at 20,000/s |
| Hosts | 81% busy at 17,000 resumes/s | 21,000/s on 96 cores |

## What remains

- **The warm rate fell**, from 23,000–28,600/s to 10,500–19,700/s, because the example inserts six [unique values](unique-values.md) in each
  commit. [What bounds the commit rate](wal-volume.md) continues from there.
- **The burst's p99** is 0.64–0.66 of the release's, against a requirement of 0.6.
- **Duplicates** raise the p99 of new requests by 1.14–1.41 times, against a requirement of 1.15. The 1.41 had trials of 3 s,
  and gave 1.07 with trials of 15 s.
- **On one machine the burst has less headroom.** Its client p99 in alternating runs on 32 cores, in ms, with each run's steal:

  | Build | Alone | Beside 12 busy processes |
  |---|---|---|
  | 488863d | 25, 27, 29, 33 (under 3 s); 37, 69, 86 (24–177 s) | 67, 85 (under 3 s); 2,216, 18,481 (43–177 s) |
  | With these changes | 21, 25, 26, 95 (under 5 s); 477, 3,734, 3,850 (13–110 s) | 117, 266 (under 5 s); 224, 2,294 (13–110 s) |

  The steal is that of a whole run, not of the burst's second. Both builds queue for seconds once the CPU falls short, and this one
  seems to do so sooner. At-fork handlers add 10% to a minimal resume's CPU time. That is a candidate, and no profile confirms it.
  With [retained address spaces](retained-address-space.md#against-the-release), the burst beside 12 busy processes is faster than the release's.
