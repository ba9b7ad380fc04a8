# Idle cores at saturation

## Problem

The sustained rate on 32 cores had fallen below 5,000, and [steal could not be told from a regression](steal-or-regression.md).
A closed loop at 4,900 resumes/s with no steal settled it: a third of the CPU time was idle, while a grant took 19 ms.

## Roofline

A cold request costs 4 to 6 ms of CPU on this VM, for the same build and load, depending on the hour. 32 busy cores
would give 5,300 to 8,000 a second. So the idle third was the gap, and CPU time per request was not.

## Finding the cause

| Guess | Evidence | Verdict |
|---|---|---|
| Grants are serialized in the database | `pg_stat_activity` showed 0.55 active grant backends, for 2.5 ms of each call | Wrong |
| The host's runtime is saturated | In a scheduler trace its eight threads ran for 2.4 cores' time, and waited for 4.8 after being preempted | Right, but not by their own work |
| Guests preempt the thread that wakes them | `SCHED_BATCH` cut preemptions from 6,000 to 1,400 a second, but each then lasted 2.4 ms instead of 0.8 | A part |
| The workers outweigh the nodes | See below | **The regression** |

[The workers' cgroup](../decisions/first-burst.md#the-weight-of-the-workers) had been given the weight of eight threads, on the
assumption that each node thread weighs one. In the CPU controller's root, the kernel groups threads by session, and
all nodes of `clonesafe up` together weigh one. The host's leaf under cgroup v2 had the same default. The workers
therefore went first, eight to one.

## Steps

Closed loop with 768 clients, rate in the middle of the run, options in turn on running clusters. Other, idle clusters
shared the machine, and a request cost 5.2 to 6.2 ms of CPU.

| Step | Resumes/s | Idle, % |
|---|---|---|
| Before | 3,407, 3,648, 3,708 | 28–32 |
| The workers weigh one thread | 4,198, 4,518, 4,590 | 18–22 |
| And `SCHED_BATCH`, each worker bound to two adjacent CPUs | 4,153, 4,624, 4,651 | 12–19 |
| The same with disjoint pairs | 4,456, 4,603, 4,760 | 15–16 |
| Adjacent pairs, and a quarter of a thread's weight | 4,251, 4,520, 4,998 | 9–11 |
| **`SCHED_BATCH`, each worker bound to one CPU** | 5,074, 5,125, 5,477 | 9–11 |
| The same, counting a worker's exit toward its CPU's load | 5,052, 5,199, 5,372 | 6–13 |

`SCHED_BATCH` alone gained 17 to 23% in two pairs of runs at the old weight. At the new weight its two pairs had
opposite signs, so its own gain is not established. Ten CPUs for the nodes and the others for workers gave 3,600 to
6,800 in single runs, with no consistent gain, and would waste cores under warm load. `cpu.idle` for the workers made
exits late, so the pool kept creating slots.

Two smaller changes were not timed alone:

- Under cgroup v1, each page table that a fault allocates and frees updates a counter at every level of the memory
  hierarchy. That is 5 to 7% of the busy time. Only the CPU controller now has a level for the image.
- A run that created 98 slots lost a third of its rate. The pool no longer replaces spare slots that a burst is recycling.

On a VM that ran nothing else, alternating with the build before (75707f6), with trials of 5 s:

| Build | Sustained/s | Closed loop/s | Steal, s | Burst p99, ms |
|---|---|---|---|---|
| Before | 4,941, 5,584, 2,941 | 6,305, 6,569, 6,111 | 17, 3, 148 | 36, 46, 47 |
| After | 7,329, 7,525, 2,881 | 7,949, 8,162, 3,988 | 7, 2, 90 | 34, 27, 73 |

In the third round the hypervisor was oversubscribed, and both builds fell to the same rate. A bound worker cannot
leave a virtual CPU that is not running, so binding may cost something there.

## Under cgroup v2

The code agrees with the kernel's `cgroup-v2.rst`: a weight is 1 to 10,000 with 100 for a thread, a cgroup has the file only
once its parent enables the controller, and only the root lacks `cgroup.type`. `clonesafe doctor` then ran under `strace` on
Debian's Linux 6.1 in QEMU, with eight emulated cores. Speed was not measured.

| The host's cgroup | `cpu.weight` of the workers | Of the host |
|---|---|---|
| The root | 200 | |
| The root, with autogroups | Left at 100 | |
| One of its own, as with `Delegate=yes` | 200 | 800 |
| One with another process | `EBUSY`, so no cgroups | |

## What a bound worker sees

A worker that is bound to one CPU counts one, and might size a thread pool by that. The earlier design unbound it
before its first instruction for this reason, and got little from the binding. Now it gets as many CPUs as its
`cpu_millicores` can use, so the count is right, and the default is 1,000 instead of 2,000, since pairs gained nothing.
After its first response, a worker that is reused gets all CPUs, so that two busy ones never have to share.

With one CPU, the leader's faults on a dense model ran before the hooks instead of beside them. On an idle host the
leader now moves to a free CPU and maps one half, while the first thread maps the other. With 2,000 reads, `hooks` fell
from 1.12–1.28 ms to 0.62–0.82, in three alternating rounds.

## Overload

At twice the peak rate, goodput was 89%, with 7,000 requests queued for a second each. Each of them polls in the
gateway about 13 times, and each poll selected a percentile from 128 samples. The percentile is now cached, and a queue
that has lasted 3 s holds 250 ms of work. The two were not timed apart. In alternating runs of 20 s, goodput was 89.2, 90.4 and 87.7%
before and 95.1, 89.3 and 95.2% after, and a 429's p99 fell from 218–298 ms to 133–139. The later build also had the
[changes to commits](../decisions/commit-tail.md).

## What remains

The busy time in the closed loop, with all cores in use:

| Part | Share | Largest entries |
|---|---|---|
| Guest | 37–42% | Page faults 16–20%, exit 9–10%, user code 6–7% |
| Launcher and restore | 16–18% | `clone3` 7–8%, the working set 3–4% |
| Host | 10–12% | User code 4–5% |
| PostgreSQL | 7–10% | |
| Gateway | 6–7% | |
| Renewing slots | 5% | Four loopback connections |
| Ledger and lease nodes | 3–5% | |
| Load generator | 4% | Verifying signatures |

Our own nodes' user code is about 12%, and no function of it reaches 0.5%. The kernel has about two thirds. Its largest
item is the fault on each huge page of the model, which `fork` does not copy. Anonymous huge pages are copied, but
cost 4 MB of page tables for each worker. Reusing an address space would avoid the faults, the fork and the exit, but
would have to prove that a guest left nothing in it.
