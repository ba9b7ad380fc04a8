# The fleet: routing, fairness and a thousand hosts

Times "on the shared machine" come from a 32-core VM that others kept at a load average of 50 to 110.
[Capacity](../../docs/evaluating/capacity.md) has the current figures and describes the separate machines.

## State that grew with hosts times versions

Each renewal carried every version's configuration to the host and every ready version ID back, once a
second. Each gateway read all of those lists and rebuilt every route, five times a second.

| Option for gateways | Verdict |
|---|---|
| A cursor over transaction IDs or a sequence | Rejected on paper. IDs repeat after a failover, a deleted row leaves no trace, and a lease expires without a write. |
| `LISTEN` and `NOTIFY` | Rejected on paper. It needs the same full comparison after each reconnection. |
| **A digest in each row** | One `bit_xor` shows whether anything changed. If so, a join with the known digests returns only the differences. |

A lease node now keeps the catalog, and sends it when the host's digest differs. A host sends its list
when it changes, with a sequence number: before, the next renewal repaired a delayed copy. Neither change
was timed alone; the runs below have at most two functions.

Connections stay a full mesh between gateways and hosts. Giving each gateway a subset would split a
burst unevenly, and a gateway's cost is only linear in the hosts.

## Every lease expired

The first run of 1,000 hosts on the shared machine failed. Registration took 8 s with 500 timeouts,
since each was a commit of its own and two ran at a time. Later, with commits at 100 to 500 ms, all
1,000 leases expired and a burst took 30 s. I did not capture the lock waits; the cause below is from the code.

Hosts hedged a renewal after at most 250 ms. The copy went to the other lease node and waited for the
row lock of the original, which is held until replication. Four batches of 256 then ran one after
another, and took longer than the hosts' 2 s timeout. Three changes went in together:

- Registrations are batched.
- One batch can hold a whole fleet's renewals, a node runs one at a time, and hosts hedge after 500 ms.
- Renewal batches start 20 ms apart. This is the only batching timer; no request waits for it.

The next run on the same overloaded machine lost no lease in its first 90 s, although 1,318 renewals timed out.

## A thousand hosts share one kernel

The shared machine gave no usable times at first: three runs were stopped after 3 to 5 minutes, and in a fourth the
database had no primary while the hosts started. These ran at full size on a machine of their own with 8 cores:

| Run | Change | Burst, client p99 |
|---|---|---|
| 1 | | 30 s; stopped after the first burst |
| 2 | Hosts get `nice 10` and their own mount of `/proc` | 14 s, 14 s |
| 3 | A newer build, whose limit poller sleeps without workers and which binds threads to CPUs | **Failed**: 2,297 of 5,000 had no answer after 60 s |
| 4 | The same build with `CLONESAFE_CPU_AFFINITY=off` for hosts | 18 s, 19 s |

In run 1, creating slots took 28% of the CPU, mostly in `proc_sys_compare` and a spinlock. Each slot writes one
file in `/proc/sys/net`, and that lookup visits every network namespace that has used the same mount. With
a mount for each host it took 3%. The limit poller took 14 to 17%, but stopping it did not speed up the bursts.
Run 3 suggests that binding is harmful when hosts share CPUs; it is one run against one.

mimalloc's huge pages and delayed purges gave each idle host 34 MiB instead of 7, so the benchmark turns them off.

## On 400 machines

The rehearsal with 10 hosts found the missing huge pages below, and nothing failed with 50 or 400. Two host
machines were lost during the runs, for a reason that the provider did not give; the others had 1.4 GiB
available. No client noticed. The first was replaced with `hosts remove` and a new join.

Wrong guess: that the commit would saturate first. Grants did.

## Slow and returning hosts

With 400 hosts and 1,000 requests a second, nearly every host has no call in flight, so "the less loaded of
two" was a random choice. A gateway now keeps, for each version, each host's latency relative to the
others. Cold and warm starts have separate baselines, and the `lease` and `commit` phases are left out,
because a stall of the database would otherwise mark every host that had a call in flight.

- The state is for each version, so one function's queue does not make a host look slow to another.
- Nothing happens below twice the baseline. A continuous score would follow noise and unbalance a burst.
- One sample cannot mark a host, and a mark decays, so a slow host gets one request in about 10 s.

A new or returned host has no calls and no workers, and so won every comparison. Its weight now grows
from an eighth to 1 in 3 s. Before, its return raised p99 to 0.25 to 1 s; in four runs since, it did not.

## Fairness

At the gateway, a fixed share for each function would waste the capacity of idle ones. A function may
instead hold four times what remains free. `max_concurrent_requests` counts on one gateway: a limit for
the cluster would need a shared counter on the request path.

Wrong guess: that the host's queue needed work. It already starts the version with the fewest starts first.
The unfair resource was the CPU, because each worker had a cgroup of equal weight. Client p99 in ms of
100 cold requests/s beside an overload, in two alternating runs of `python3 -m bench fairness` on the shared machine:

| Cgroups | Alone | Beside cold requests | Beside long handlers |
|---|---|---|---|
| One for each slot | 65, 28 | 122, 272 | 1,241, 1,072 |
| **Slots below one for each image** | 51, 23 | 104, 78 | 80, 80 |

## Downloaded images had no huge pages

The first host on a separate machine had 43 MB of its 2 GiB image in huge pages. Content-defined chunks
are not aligned, so the mapping that allocated a chunk's pages never contained a whole huge page. Every
earlier benchmark had one host, which built its image itself. With an aligned mapping, that host's
download fell from 42 s to 24 s (one run each).

## Hangs with many hosts on one machine

Reproduced with a test build on 4 cores of a machine at a load average of 80, with the 1 MiB example and one request for each worker.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Half of a burst was unanswered with CPU affinity | Every host bound its first runtime thread to the same CPU, so hosts with one thread all woke on one core | Each node starts at a random one of its role's CPUs, and `up` turns affinity off for more than 8 hosts | None: it is a speed |
| `up --hosts 1000` could not deploy | Each host sized itself for the whole machine: on 32 cores, 128,000 network namespaces and 8,000 threads in all | More than 8 hosts divide the slots and threads of 8 | `local::host_share` |
| Some hosts never loaded an image: "cannot create .../slot-1: No such file or directory" | A host that waits over 2 s for the start locks goes on without them. Their holder tested a cgroup's lock and released it before the removal, so the new host could lock and verify a cgroup that was then removed. | The lock is held during the removal | `parent_that_is_being_removed_cannot_be_locked` |
| `audit` printed nothing for 25 s | It was running: it reads every stored response, and had no output before its report | It prints a line every 5 s | `long_audit_shows_that_it_is_running` |

| Run | Before | After |
|---|---|---|
| 400 hosts with one thread, two slots and affinity on: a burst of 2,500, twice | 23 and 27 s; 8,751 and 7,173 refusals | 13 and 16 s; 4,046 and 3,541 refusals |
| 200 hosts with the defaults: the deploy, and a burst of 1,000, once | 21 s, in which 132 hosts failed or were silent; 3.9 s | 8 s; 2.5 s |

No request stayed unanswered in either build, so the first cause explains a burst of twice the length, and is not proven to be the only one. 1,000 hosts were not run again.
