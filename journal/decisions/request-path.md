# The request path outside the worker

## Problem

An idle cold request took 7.2 ms, of which the guest used 1.7. Warm traffic stopped at 14,000 requests/s.
With `--ha`, p99 exceeded 25 ms at 10,000 commits/s. In an overload, a 429 took 0.9 to 1.5 s.

## Method

`clonesafe bench` on an otherwise idle 32-core VM: a release build, one host, the 2 GiB example (64 MiB
with `--ha`). One binary had a temporary switch for each option. Latencies are p50 / p99 in ms, and CPU
times are for one request. A figure is one run unless several are listed. In some runs the VM's CPUs
waited 40 to 260 s for the hypervisor; those are left out. None of the runs had the engine's later work.

## Roofline

A warm request costs about 1 ms of CPU in total, so 32 cores allow 32,000 a second. At 12,000 a second
and 20 ms of latency, 66% of the CPU time was idle. The largest entries in the rest were context
switches and wakeups (23%), and no function of ours reached 2%. Queueing is the limit, not CPU.

An idle commit takes 1.9 ms: 0.42 for `fdatasync`, 0.29 for its six statements, and the rest for the
procedure, two round trips and their wakeups. Plans are cached, and the history marker costs 28 µs. An
idle grant is alike, with 0.18 ms of statements. No single part of either is worth a change.

## Kept

| Change | Without | With |
|---|---|---|
| **Dispatches share one stream for each host.** Alone, `--ha`, 512 closed-loop clients | 15,900/s; gateway 206 µs, host 303 µs | 18,400/s; 116 µs, 235 µs |
| The same at 10,000/s, two runs | 9.0 / 27, 8.9 / 25 | 8.2 / 23, 8.8 / 24 |
| **A warm worker takes the request of an unfinished start.** `--ha`, 10,000/s from one worker | 370 requests waited for their own resume; slowest 441 ms | 5 to 7; slowest 143 to 216 ms |
| **The gateway does not retry when all hosts are overloaded, and a standing queue holds 1 s.** Time to a 429, 20,000 resumes in 1 s | 909 / 1,295 | 178 / 260 |
| The same at twice the peak rate (6 s with the change, longer without) | 1,485 / 2,988; acknowledged p99 4,200 | 54 / 165; 1,290 at most |

Goodput was 5,500 and 5,400 a second in those two overloads, and no burst of 5,000 was refused. The stream
does not change idle latency. Payloads over 16 KiB, and calls while no stream is open, stay unary: only
a unary call can prove that nothing was sent.

The figure for unfinished starts includes a limit of one concurrent start for each core on a version
that reuses workers. Three more changes have no figure of their own:

- The start permit's timer began at the grant, so a slow restore lost its permit after 100 ms and the
  next restore began. That explains 2,095 restore timeouts in 4 s with 128 permits. It now begins when
  the guest runs.
- Three grant calls are in flight while the lease service is healthy, and one after a failure.
  [The worker pool](worker-pool.md) measured a quarter of the grant time. In bursts, noise hid any gain.
- The probe of an unhealthy replica is hedged after 1/25 of the hedge delay.

All changes together do not clearly move the burst. Its p99 with slots ready was 40 to 93 ms before
(five bursts) and 44 to 52 ms after (three). With `--ha`, p99 at 10,000 commits/s is 23 to 28 ms on a quiet
machine once the pool has grown, so that target is marginal. The `--ha` and overload runs with the changes
had one thread in each lease and ledger node, an option that was then rejected.

## Rejected

| Option | Result |
|---|---|
| One thread for lease and ledger nodes | Ledger CPU 106 to 64 µs and equal idle latency, but burst p99 59 to 65 ms against 44 to 52 |
| Two gateway threads, before the stream | Gateway CPU 197 to 126 µs, but 10,000/s instead of 14,200 |
| A thread of their own for the host's lease and ledger calls | In a saturated burst, grants fell from 12 to 5 ms and the time moved to the handler. No gain for clients. |
| Eight commit batches in flight instead of four | p50 9.5 to 8.5 ms, equal p99, PostgreSQL CPU 350 to 450 µs |
| Overlapping the lookup with the resume (not built) | Skipping the lookup altogether saved 0.85 ms outside the host. Every replay would pay for a resume. |

## The commit tail

Sampling `pg_stat_activity` shows that statements older than 10 ms wait in `SyncRep`, and not for locks.

| Cause, `--ha` at 10,000/s | Evidence |
|---|---|
| Servers fill a new WAL segment with zeros while commits wait. With `wal_keep_size`, none is recycled in the first 4 GB. | 2 MiB segments instead of 16: commit p99 47 to 21 ms, slow `SyncRep` samples 88 to 13. They are now the default. |
| The same, what remains | `wal_init_zero = off`: commit p99 28 to 44 became 20 to 27, but p50 was about 1 ms higher, in noisy runs. Not adopted. |
| A checkpoint, with three members on one disk | An immediate checkpoint raised commit p99 from 19 to 51 ms, with 1,028 slow samples in `SyncRep` and 110 in the primary's WAL writes. Not cut. |
| Autovacuum | Switching it off left commit p99 at 21 to 25 ms. |

The tail with 10 million rows was not examined again.

## The largest lead: CPU affinity

The VM's kernel is booted with `sched_vcpu_pack=15`, and it leaves CPUs idle while woken tasks queue on
others. A script set affinities in a running cluster:

| Bound to one CPU each, round robin | Burst | `resume` p99 | Idle request, idle `resume` |
|---|---|---|---|
| Nothing (other runs that day) | 24 / 40 to 50 / 93 | 14 to 40 | 7.2, 2.3 to 2.5 |
| Slots | 18 / 30, 18 / 33 | 12, 13 | 7.9, 2.6 |
| Slots and Tokio threads | 16 / 28, 17 / 30 | 12, 12 | **5.2, 1.7** |
| Slots, Tokio threads and PostgreSQL backends | **16 / 27, 15 / 24** | 10, 9.5 | 5.5, 1.8 |
| Tokio threads and backends only | 30 / 105 | 51 | |

Groups of four CPUs for slots, and separate CPU sets for services and workers, gained nothing. Warm
traffic gained little: 17,300 to 18,100 a second.

A bound worker cannot use its `cpu_millicores` or leave a busy core, and children inherit the mask.
[CPU affinity](cpu-affinity.md) has the design that avoids both.

## Wrong guesses

- That fewer threads would cut idle latency. They cut CPU time only.
- That the first burst of a run compares with another run's. After a restart of the cluster its p99
  was 180 to 400 ms with any option, and directly after a deploy 87 to 166 ms.
