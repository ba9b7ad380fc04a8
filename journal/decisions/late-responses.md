# Responses after 8 s on a saturated machine

## Problem

[Four clusters on one machine](history-checker.md#one-machine-responses-after-8-s) had 411 responses after more than 8 s, the
slowest after 9.06 s. All fell into the end of a database outage, with about 10,000 attempts open on each gateway.

A run of one minute reproduces that: four clusters at once, each with `--round pause:primary:20s,pause:standby-1:20s` and
then the round of seed 3 that had failed. Their outages end in the same second, which is harsher than the seeds.

## Where the time went

A temporary header carried each request's age in the gateway's socket and its time in the handler. `TCP_INFO` gave the age of the
response in the recorder's socket, and `schedstat` each thread's wait for a CPU.

| Part | Longest |
|---|---|
| In the gateway's socket, before the deadline started | 0.46 s, and about 0.9 s in a later run |
| A fired timer's wait for its task to run | 2.4 s |
| In the recorder's socket | 4.4 s |

When the hosts return, 400 to 570 threads are runnable on 32 cores. A gateway then gets a third of a core, and waits ten times as
long as it runs. Workers and launchers were the largest group of waiting threads. Each PostgreSQL process starts its own session, so
with autogroups each weighs as much as all other nodes together.

## The checker was wrong in both directions

It subtracted every stall of the recorder over 50 ms, measured by one timer.

- It excused stalls in the middle of an attempt, when the gateway was stalled too. One run **passed** with 1,008 responses that
  the gateway itself had timed at over 8 s, up to 8.8 s.
- It missed the wait of an attempt's own task in a long run queue, and so reported responses that had arrived in time.

The recorder now takes the times of the request's transmission and the response's receipt from the kernel. They agreed with the
gateway's own measurement within 7 ms. An attempt without a response keeps the old method. The limit, the seeds and the workload are unchanged.

## Steps

Each row adds to the one above. A run has four clusters and about 600,000 attempts. Runs of one build differ widely.

| Build | Responses after 8 s, in each run | Slowest |
|---|---|---|
| Before, timed by the gateway | 115, 198 | 8.7 s |
| Before, with `CLONESAFE_CPU_AFFINITY=off`; not kept | 1,008 | 8.8 s |
| Before, with the first version of the new recorder | 0 | 7.9 s |
| A margin of twice the timers' measured lag | 41 | 8.4 s |
| The deadline starts at the kernel's receipt | 835, 845 | 9.4 s |
| A margin of 400 µs for each delayed attempt | 7 | 8.2 s |
| Workers without cgroups run at nice 10 | 0, 0 | 7.51 s |

**A wrong guess: the lag grows gradually, so it can be measured in time.** It rose from 0.15 s to 2.3 s between two polls of one
attempt. Every waiting attempt polls four times a second. Once the gateway's share of the CPU falls below that demand, all of them
are in the run queue at once, and the lag is their number times the cost of one. That number is known in advance, so the margin follows it.

It applies only to attempts that have waited for the ledger or a host. Otherwise one function's outage would cut short another's slow
handlers. The measured lag stays as the margin of all others, since it covers an overload that lasts.

The price is an earlier 429 or 503 in a large outage: after 4.5 s instead of 6 s, once 7,500 attempts wait on one gateway. The
recorder made about a fifth more attempts. No margin helps a gateway that gets no CPU time for longer than the margin.

## After these steps

The four seeds passed at once on an idle machine, and then [failed on another](history-checker.md) with 818 late responses, 792 of them in a
minute with 13 to 31% steal. That minute's round passed on both builds without steal, with equal CPU use, so the commits between them were no regression.
Most of the others were refusals at 8.0 to 8.6 s. Delayed attempts now keep six times the measured lag instead of twice, which was not timed alone.
Three responses took 11.6 s at a gateway that had just started. A full accept queue would explain them, and was not confirmed.

Alternating with the build before, a burst's p99 was 30, 30 and 49 ms against 21, 27 and 37, and the closed-loop warm rate 20,000, 19,000 and 19,200
against 21,200, 20,800 and 18,200. The ranges overlap, so a cost of a few percent is neither shown nor excluded.

## Not built

- **A second runtime for the connections and their deadlines.** Every request would pay two more wakeups.
- **A session or cgroup for each of the checker's machines.** It would model separate machines better, but `clonesafe up` has none either.
- **Refusing new requests while timers lag.** Most of an attempt's cost is HTTP, and a refusal's retry comes sooner.
