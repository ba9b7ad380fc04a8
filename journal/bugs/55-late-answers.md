# Attempts were answered after more than 8 s

**Found by** the history checker: [818 late responses in one run](../decisions/late-responses.md), up to 11.6 s, mostly under CPU steal.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| A waiting attempt polls, looks up and dispatches for seconds, so a starved gateway's lag grows with their number, beyond any margin | After three stalls it keeps at most 128 attempts open, and widens its margin. Further requests get one lookup, and then 429. | `gateway::deadlines`, `response_margin` |
| Tasks that overflow the runtime's local queue waited for seconds while newer ones ran | The gateway alternates between the two queues | None |
| The payload's timeout of 5 s started when the gateway read the request, and so added to a late read | Reading and routing end 5.5 s after the kernel's receipt | `payload_timeout_does_not_add_to_a_late_read` |
| The wait for a TLS handshake did not count, so a pause of 3 s gave an answer after up to 10.5 s | It counts from the ClientHello, if the request follows within 1 s. The first version counted from the accept, and so refused a connection that was opened in advance. | `tls_handshake_counts_toward_the_deadline_of_an_invocation` |
| The 300 ms for an old version's number started with the outcome, and so added to a late one | They end 300 ms after the deadline at the latest | `version_lookup_does_not_add_to_a_late_outcome` |
| A gateway that had just started answered 503 after waiting 2 s for its pool | The waits for routes and credentials now last 5 s, since they also have to outlast a failover | None |

The limit needs three stalls because refusing on any lag would also refuse the backlog after one pause, which the gateway can serve.
The first version refused committed requests too.

## Measurements

An earlier build of the limit ran the history checker on 3 cores beside 90 busy loops, with a lease outage of 14 s. Without the limit, 5,395 of
253,361 and 10,131 of 288,226 attempts were late. With it, 0 of 146,084, 1 of 225,138 and 0 of 162,161 were. The one got no response, for an unknown reason.

This build, a test build on 4 shared cores, ran with its lease node paused and its gateway stopped for 0.05 to 1 s at a time, under open-loop load for 25 s:

| Requests/s, and the gateway's share of the time | No limit | 512 | **128** |
|---|---|---|---|
| 1,000, 5%: slowest | 7.0 s | 6.5 s | 5.9 s |
| 1,200, 4%: slowest, in two runs | 7.4 and 7.6 s | 6.4 and 8.4 s | 6.3 and 5.8 s |
| 2,000, 3%: late of 50,000, in two runs | 25,558 and 29,419 | 37,381 and 23,804 | 20,377 and 25,972 |

## What remains

**The limit of 8 s holds only while a gateway can still refuse what arrives.** In the last row it cannot, and requests wait in their sockets, where no
deadline helps. Closing the listener would leave refusing to the kernel, but gives clients no status. A higher priority needs a privilege, and does not help against steal.
The 11.6 s of a starting gateway were not reproduced. No program can answer while it gets no CPU time, and the kernel accepts connections for it meanwhile.
`known_issue_gateway_that_gets_no_cpu_time_answers_late` forces that with SIGSTOP.

The gateway's tests run with the production limit of 128, and `gateway::deadlines` holds exactly that many attempts open while it stalls the gateway. Only the tests that
open 300 attempts at once turn the limit off, since their own clients can stall the gateway's thread.

With these fixes, the whole test suite ran beside other builds, at a load average of about 300 on 32 cores. Three history runs had 4 late responses of 120,675,
1 of 36,643 and 1 of 36,975, the slowest after 9.3 s. Restores missed their 2 s in the same runs, and three of those responses, in two separate clusters, ended within 0.1 s.
That suggests a stall of the machine, which was not confirmed.

History tests also had late responses at a load average of 700 on 32 cores, which is 22 runnable threads for each core. To separate the gateway from the rest of such a machine, a test build's gateway
then shared one core with busy loops, while its client and the other nodes had other cores. The ledger node was paused after 3 s of 15 s of open-loop load, so most attempts ran until their timeouts. One run each:

| Busy loops | Requests/s | Gateway's share of the core | Its most delayed thread waited for the core | Slowest | Late |
|---|---|---|---|---|---|
| 22 | 20, 100, 400 | 4 to 8% | 36 to 60% of the time | 7.3 s | 0 of 7,800 |
| 100 | 20, 100 | 2% | 63 to 75% | 7.0 s | 0 of 1,800 |
| 100 | 400 | 4% | 94% | 9.3 s | 585 of 6,000 |
| 300 | 20, 100 | 1% | 80 to 97% | 8.7 s | 9 of 1,800 |

So a load of 22 threads for each core does not by itself make the gateway late; those tests' failures were not reproduced. Responses are late once its threads wait for the scheduler nearly all of the time. The timeouts on an invocation's path
are all bounded by the time of the kernel's receipt, and no earlier timeout can cover every stall: a thread that loses its core just before it answers is late by as long as the scheduler decides.

**Cost.** Three pauses within 20 s count as starvation, and refuse load that the gateway might have served, for up to 5 s after the last.

## A late answer in the test suite

With the whole suite, the reproduction scripts and a second history run on one machine (load average 466 on 32 cores),
`promises_hold_through_pauses_inside_transactions_and_revocations_under_load` failed for one of 65,759 attempts: a SQL function's 504 after 8.28 s, while a ledger node was paused.
The recorder itself sent that attempt 2.2 s late, which suggests a shortage of CPU time. The gateway's share was not measured.

A later reading of the deadline's path found no timeout that adds to another, no blocking call, and a listen backlog of 65,535. It found two stalls that were attributed wrongly.
The failed run's history was not kept, so it is unknown whether either caused it.

- **The gateway read a request's age, and then the clock.** A thread that lost its CPU between the two moved the receipt, and so the deadline, by that wait, even if it ran promptly for the next 7.5 s.
  A reading that takes over 10 ms is now repeated (`stall_after_the_reading_of_its_age_does_not_postpone_a_receipt`).
- **The recorder counted some of its own stalls as the gateway's time:** those before its connection was ready, and those after it had read the kernel's times. Against a mock that answers after 2 s,
  a recorder that was stopped about 90 times for 0.3 s reported 8 of 5,826 responses above 2.25 s, and 8 of 5,829 in a second run.
  It now takes both times from one reading of the kernel's record: from the last data sent to the last received, plus 20 ms for rounding. It then reported none of 5,855 and of 5,809, and every time was
  between 2.000 and 2.040 s. A connection with a retransmission keeps the earlier measure, so a full listen backlog still counts against the gateway. The limit, the load and the seeds are unchanged.
