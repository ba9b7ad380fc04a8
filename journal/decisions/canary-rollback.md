# Finding and stopping a bad version

`status` summed all functions, so it could not name a failing version, and only an operator could end a canary.

## Where requests are counted

The Prometheus counters belong to the HTTP request. They miss deliveries of messages, an execution that crashed before another committed, and a hung handler whose
client disconnected. A version's statistics are therefore recorded when an attempt ends. That takes one mutex; its cost was not measured.
A failing restore hook looked like any other refusal, so hosts now mark it.

## Who decides on a rollback

| Option | Result |
|---|---|
| The command polls `status` | The rule ends with the command. |
| Each gateway sums its peers' counts | A restart loses counts, and a retry at another gateway counts twice. |
| Gateways report to the rule's row, and a procedure decides | Chosen. The counts, the decision, the rollback and its event share one transaction. |

Only the last was built. A report has totals and hashes of request IDs, so it can be repeated. The routing query names the active rules, so a cluster without one sends no further query.
A rule applies only while its ticket is the function's traffic ticket, which needed no change to `set_traffic`.

A plain `rollback` after an automatic one would have left the good version, so it is refused.
The rule has no test of significance: with a high error rate in both versions, chance can end a good canary.

## Log lines

The host reads a worker's pipe once before each request. Without that system call, the unread output of a failed request would belong to the next one.
