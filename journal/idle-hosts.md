# Idle hosts

## Problem

1,000 idle hosts took 6 of 8 cores. `up --hosts 1000` with a deploy reached a load average of 2,300 on 32 cores, and failed.

The second had its own cause: each host sized itself for the whole machine, and so ordered 128 spare slots, or 128,000 network
namespaces in all. `up` now divides the slots and threads of four hosts among all. The deploy then succeeded in three of three runs, in
10 to 20 s at a load average of 170 to 280. The previous build did as well with `--spare-slots 1`.

## What an idle host did

| Source | Each second, with two of each service | Now |
|---|---|---|
| HTTP/2 pings in both directions of seven connections | 7 | TCP keepalive and `TCP_USER_TIMEOUT` find a lost machine in the same 12 s, in the kernel. Calls have their own timeouts and hedges for a stalled process. A ping each minute frees its connection. Image peers keep their pings. |
| Slot maintenance | 4 for each image | It sleeps until a slot is used or the number of images changes. |
| The membership poll | 0.7 | The renewal's reply has a summary. A host polls if that differs, or if none arrives for 1.5 s. |
| The probe of the ledger nodes | 0.4 | It starts with one node. |
| SQL pings, once a function had used SQL | 20 | They stop after 10 s without SQL. The next transaction waits for one. Not in the figures below. |
| The renewal | 1 | Unchanged: a lease of 10 s must outlast an outage of 8 s. Lease nodes commit 10 batches a second instead of 50. |

The renewal also ran on the main thread, which a worker thread had to wake for each timer and reply.

## Figures

`up --ha --hosts 1000` with the 8 MiB example, one spare slot and two runtime threads for each node, on 32 cores that ran nothing else.
Three alternating runs; CPU time and wakeups are from `schedstat` over 4 s. The changes were not timed one by one.

| | Cores before | Cores after | Wakeups/s before | Wakeups/s after |
|---|---|---|---|---|
| Hosts | 2.56 to 2.64 | 0.61 to 0.71 | 53,000 | 9,000 |
| Gateways | 0.55 to 0.57 | 0.08 to 0.10 | 6,700 | 1,800 |
| Lease nodes | 0.30 to 0.38 | 0.21 to 0.26 | 3,600 | 1,900 |
| Ledger nodes | 0.31 | 0.09 to 0.11 | 5,000 | 1,200 |
| Database and its agents | 0.79 | 0.57 to 0.71 | 6,200 | 3,900 |
| All | 4.53 to 4.68 | 1.57 to 1.91 | 75,000 | 17,800 |

`/proc/stat`, which includes the kernel's keepalives, gave 4.6 to 5.1 cores before, and 1.8, 1.9 and 9.2 after. It was read 5 s earlier,
and in that last run only 570 hosts had been ready when the deploy returned. The other runs had 830 and 840, against 937 to 1,000 before.
That build also had other changes to the engine, and the cause is not known.

Wrong guess: that CPU time would fall as far as wakeups. The removed timers were cheap. A unary call from a process whose caches are cold costs about 0.5 ms.

## What remains

The goal was a fifth, and the total fell to 36%.

- Each of the services' 18 pools polls every database member ten times a second, whatever the number of hosts. One poller for each process would leave 6. Not tried.
- Renewals over one stream would save the headers, a write and the tasks of each call. Not tried.
