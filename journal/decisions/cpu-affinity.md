# CPU affinity

## Problem

At saturation, a quarter to a third of the CPU time was idle, while a grant took 10 to 19 ms instead of 2. The
test VM's kernel is booted with `sched_vcpu_pack=15`, and queues woken tasks on CPUs that are already
busy. [An earlier script](request-path.md) showed the gain of binding threads and slots, but a bound guest
sees one CPU, and a bound thread passes its mask to its children and to `available_parallelism`.

## Design

A task is bound only while it sleeps or runs our own steps. [Workers now stay bound for longer](../runs/saturation.md).

- A node's Tokio thread binds itself to its own CPU when it parks, and takes the main thread's mask when it wakes.
- The host binds a launcher to the CPU with the fewest starting workers. Each restored thread takes the host's
  mask before it waits for the start gate. Only the idle leader stays bound.

It is on by default only on a kernel with that parameter. Others search for an idle CPU at each wakeup, and we had
none to measure on. `CLONESAFE_CPU_AFFINITY` overrides the default.

## Options

One binary with a switch for each option, on a 32-core VM. Bursts are client p50 / p99 in ms, the
closed loop has 256 clients, and idle is the cold request's p50 in ms.

First, one cluster after the other. Steal came and went, and hid most of the differences:

| Launcher | Guest | Tokio threads | Burst | Closed loop/s | Idle | Steal in the loop, s |
|---|---|---|---|---|---|---|
| Free | Free | Free | 56 / 308 | 4,406 | 8.4 | 9.4 |
| Bound | Free | Free | 114 / 174 | 4,419 | 9.0 | 11.6 |
| Bound | Free | Bound while parked | 41 / 87 | 4,602 | 9.2 | 9.7 |
| Bound | Free | Wake where they parked | 32 / 65 | 6,045 | 5.7 | 0.2 |
| Bound | Free | Always bound | 22 / 46 | 6,431 | 5.9 | 0.1 |
| Bound | Bound | Always bound | 20 / 32 | 6,435 | 6.9 | 1.3 |

Then five clusters side by side, loaded in turn, two rounds, with 1 to 8 s of steal in every burst and loop:

| Option | Burst p99 | Closed loop/s | Idle | Idle, 2,000 reads |
|---|---|---|---|---|
| Off | 232, 488 | 4,205, 3,831 | 9.4, 9.5 | 13.6, 8.1 |
| Bound while parked; the guest is unbound after the start gate | 299, 531 | 4,902, 4,867 | 8.5, 9.0 | 8.6, 8.1 |
| **The same; unbound before the gate** | 252, 359 | 5,071, 4,982 | 8.5, 8.5 | 7.8, 7.6 |
| Wake where they parked | 282, 159 | 3,644, 4,295 | 8.8, 8.3 | 8.1, 7.7 |
| Always bound | 232, 156 | 4,584, 4,349 | 8.7, 8.5 | 7.8, 7.7 |

Bursts under steal show no order. A last comparison of the finished code, loaded in turn, with 2 to 8 s of steal:

| | First burst p99 | Closed loop/s, 1,000 clients | Idle |
|---|---|---|---|
| Off | 487 | 3,996, 4,453 | 10.1, 9.5 |
| On | 367 | 4,592, 4,993 | 8.8, 8.6 |
| On, with 8 start permits for each core | 404 | 4,627, 5,238 | |

So affinity gains 12 to 30% of the rate and a tenth of the idle latency. The idle 5.7 ms of the first table, from
options that kept threads bound, did not recur in any later run of any option.

## No gain

- Binding the load generator's threads too.
- A time slice of 100 µs (`sched_setattr`) for the nodes and PostgreSQL, so that they preempt workers:
  4,601 to 4,720 a second against 4,557 to 4,789, on a busy machine.

## What remains

A cold request costs about 4 ms of CPU, so 32 busy cores would give 8,000 a second. With affinity, the profile of
the closed loop has:

| Part | Share of the busy time | Largest entries, of all samples |
|---|---|---|
| Guest | 46% | Faults on the model 12%, of which 4.5% allocate a page table that is freed at once; exit 8% |
| Gateway, host, lease, ledger, load generator | 20% | Wakeups, which exit the VM |
| Launcher and restore | 20% | Faulting in the working set 3%, copying mappings 2.6%, closing descriptors 1.3% |
| Renewing and creating slots | 8% | |
| PostgreSQL | 6% | |

- **Start permits.** In an overload, the rate times the duration of grant and hooks equals the 128 permits, so they
  looked like the limit. Twice as many doubled the grant's time and gained 1 to 5%. They stay at four for each core.
- **Idle latency** is three database round trips in sequence, two of them durable. The lookup cannot overlap the
  resume, because a replay needs no worker and no lease.
- **Hooks with a dense model** take 1.1 to 1.3 ms instead of 0.45, whether or not the guest may leave the leader's CPU.
  The likely cause is the leader's hold on the address space's lock while the guest starts a thread. Hooks and
  handler together take 1.6 ms, against 3.7 ms without the leader's work.
