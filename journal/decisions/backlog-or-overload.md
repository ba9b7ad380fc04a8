# A backlog is not an overload

**Problem.** After a failover at 1,330 requests/s on seven cores, clients retried 1,069 to 14,088 times, although the hosts had spare capacity. A host allowed a wait of 1 s in a queue that had
existed for a second, and 250 ms after three. A backlog of 3 s at 80% load takes 12 s to drain. The service rate was also averaged over the stall itself.

| Option | Outcome |
|---|---|
| Pace the backlog in the gateway, as after a lease outage | Not built. New requests pass the paced ones, so the oldest reach their deadline. |
| Refuse only by the deadline | Not built. A lasting overload would hold 5 s of requests and connections, for no throughput. |
| Exempt a queue that is below its peak length | Rejected from reading. Refusals shorten a queue too, so the first refusal has to end the exemption. |
| Compare arrivals, refused ones included, with services in each second | Chosen. Three seconds without draining are an overload. A gap of 500 ms in the service restarts the measurement. |

In simulated time, a stall of 3.5 s at 80% load refuses nothing. The first version failed that test, because its first window still contained up to 500 ms of the stall.

**Cost.** A request of an overload's first 3 s can wait up to 5 s where it was refused before.

**A wrong guess:** that a slow queue could simply refuse at the deadline. A model tester overloaded eight workers with a handler of 3 s. Each gap counted as a stall, every request waited 5 s, and no handler
finished in time: no commit in 20 s, against 53 in release 0.2.0. The window, the stall's threshold and the queue's deadline now follow the version's mean execution time.

## One function's overload

A gateway that was short of CPU time allowed 128 attempts in all, and the overloaded function held them. A quiet function got 2,609 refusals for 2,100 requests.
The limit now counts each function alone. More than four functions divide 512, so that many busy ones do not bring the [late answers](../bugs/55-late-answers.md) back.
