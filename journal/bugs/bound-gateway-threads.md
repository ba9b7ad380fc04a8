# One busy CPU stalled a gateway for seconds

**Found by** the test suite. Four concurrent history runs failed within 13 s of each other: two with late responses (up to 8.9 s), and two with 503 for a replay.

## What the records show

- Each late response with a status, and each failed replay that the checker printed, left at the end of 1.9 to 3.4 s in which its gateway had answered nothing.
  In two clusters, such a stall began within 10 ms, while a build on the same machine was linking.
- One gateway acknowledged no commit for 6 s. In five of them, the other gateway of its cluster acknowledged 110 to 200 a second, and the recorder sent at most 50 ms late.
- A stall across a deadline gives a late response. After three stalls, the [response margin](55-late-answers.md) can reach 5.25 s, which fits the replays that ended after 1.8 to 3.0 s.

## Wrong guesses

- **The load.** The same tests passed once at a load average of up to 400 on 32 cores, against 170 in the failed run. No node's thread was seen to wait for more than 0.4 s.
- **The lookup or the ledger.** The other gateway used the same ledger nodes.
- **A blocked write to the log.** No log record has the time at which those two stalls began.

## A cause that gives this symptom

With [CPU affinity](../decisions/cpu-affinity.md), a parked thread is bound to one CPU. One parked thread waits for all of a node's sockets and timers, and no other can take over until it has run.

Two clusters ran side by side on 12 cores, while 20 busy loops at nice -20 ran on one of those cores for 20 s. One run:

| Gateway threads | Longest wait of a gateway's thread | Longest time without a response | Slowest response |
|---|---|---|---|
| Bound while parked | 4.1 s | 3.3 s | 5.8 s |
| **Never bound** | Under 0.4 s | 1.1 s | 7.0 s |

A gateway's threads are now never bound (`cpu_affinity_binds_no_thread_of_a_gateway`). The other roles stay bound, because the gateway's deadline covers their stalls.
That is expensive on a kernel that packs wakeups. In alternating runs, the burst's p99 was 274, 345 and 242 ms, against 127 and 224 ms with bound threads; a third such run exceeded the benchmark's time limit.
The deadline is a promise, so the change stays. That cost ended with [fair CPU weights](../decisions/burst-bottlenecks.md#cpu-weights), and no node's threads are bound now.

## What remains

- The failed run has no scheduler trace, so it is unproven that a busy CPU caused its stalls.
- In one of its clusters, two attempts lost their connections after 8.6 and 9.2 s. The log of their gateway, which the test killed, ends 5 s earlier, and its connections closed over the next 10 s.
  A bound thread also delays the exit of its process, but that was not shown to be the cause.
- Two hosts of different clusters took 16 and 18 s from the release of their leases to their next start, and started within 30 ms of each other. The cause is unknown.
