# The speed of a resume inside the host

## Problem

At the baseline, a first burst of 5,000 had a client p99 of 102 ms, against 44 ms for the second one,
and the Python example spent 9 ms in page faults.

## Roofline

With 256 reads, the kernel floor is 0.95 ms for one resume. A CPU profile of a cold request
(`perf record -e cpu-clock` at 3,000 a second, busy machine) gave, in microseconds:

| Part | CPU | Of which |
|---|---|---|
| The guest | 2,200 | 940 in faults on the model, 450 in exit |
| The launcher and the restore | 810 | 380 in `clone3`, 160 in exit |
| Preparing the slot's next generation | 260 | 100 in `connect`, for five connections |
| The host's tasks | 730 | 210 in wakeups |
| PostgreSQL, gateway, ledger, lease, load generator | 1,240 | |

A fault on the model costs 3.5 µs, and a third of that is a page table that the kernel allocates,
charges and frees again before it maps the huge page. `fork` does not copy huge file mappings, so each
worker pays this once for every 2 MiB that it reads. Only hugetlbfs avoids it, and that needs an
administrator to reserve the memory.

## Steps

Each row adds one change to the row above. Quiet 32-core VM, release builds, one host, the 2 GiB
example, all builds in turn, three rounds. Times are in ms, and the three rounds are given in order.

| Step | First burst, client p99 | Its `resume` p99 | Idle `restore`, `hooks` p50 | Python cold request p50 |
|---|---|---|---|---|
| Before | 102, 197, 206 | 71, 112, 133 | 0.94, 0.61 | |
| Grow the descriptor table at start | 65, 190, 212 | 28, 96, 134 | 0.89, 0.57 | |
| 128 spare slots for an image, not 8 | 82, 117, 93 | 31, 45, 35 | 0.89, 0.58 | 15.6, 14.6, 15.4 |
| Fault in the working set before the threads start | 70, 132, 87 | 27, 53, 34 | 1.12, 0.42 | 15.3, 13.7, 13.8 |
| Move its read faults to the idle leader | 163, 94, 119 | 85, 38, 48 | 0.96, 0.45 | 13.3, 12.7, 11.7 |

- **The descriptor table** gained nothing measurable. The guess was that its doublings, each of which
  waits for an RCU grace period, caused the first burst's tail. It stays because it is three lines.
- **Spare slots** are the gain for bursts. Creating a slot takes `pivot_root`, which visits every
  task, and several global locks. The cost is about 1 MiB for each spare slot.
- **The working set** first made Python no faster. Its 765 written and over 4,096 read pages took 5 ms,
  which is longer than the grant that they were meant to hide behind. Reads need no TLB shootdown, so
  the leader now maps them while the guest runs. Rust writes only 20 pages and gains 0.15 ms of `hooks`.
  Bursts do not gain; their rounds vary more than these steps do.
- **A densely read model** is mapped by the leader too. With 2,000 reads, an idle cold request went from
  10.2, 8.8 and 10.0 ms to 8.4, 8.3 and 7.7 ms, and the closed-loop rate from 2,479–3,208 to 3,418–3,571 a
  second. The handler fell from 3.3 to 0.4 ms, but `hooks` rose from 0.45 to 1.5 ms, for a reason that
  was not isolated. With 256 reads, three quarters of those faults would be wasted, so the rule is
  "more than half of the huge pages".
- **CPU feature detection** in the Rust SDK moved before the checkpoint. `CPUID` exits the VM, and took
  60 µs of each worker in the profile. It was not timed alone.

## Two trade-offs, built both ways

Same rounds. Each alternative is one commit, which the next one reverts.

| Design | First burst, client p99 | Idle `restore` p50 | Closed loop, resumes/s |
|---|---|---|---|
| **The launcher maps the image from a huge tmpfs** | 163, 94, 119 | 0.96 | 4,979–5,263 |
| Each worker maps the image ("Try mapping the image in each worker instead of in the launcher") | 257, 152, 178 | 1.36 | 4,615–4,819 |
| The page cache of ext4 ("Try the page cache instead of a tmpfs for images") | 230, 196, 343 | 0.91 | 4,858–4,918 |

The page cache would let the kernel evict an unused image, and would survive a host's restart. It lost
because its huge pages depend on the filesystem and on how the cache was filled, and because an evicted
page turns a resume into a disk read. Its burst figures may include writeback of the new files.

## A collapse under starvation

In a drift run that other work starved of CPU, the host refused 221,460 requests over six minutes. A
restore that timed out destroyed its slot, so the pool emptied, and creating slots costs more than
restoring. A cancelled restore now returns its slot. [A second cause](first-burst.md) was the workers' CPU weight.

## What remains

- Mappings are not merged. A Rust worker has 45, and copying them takes 180 µs.
- [CPU affinity](cpu-affinity.md) and [the slow first burst](first-burst.md) have the later work.
