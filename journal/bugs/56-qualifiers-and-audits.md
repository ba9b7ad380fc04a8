# Unknown qualifiers and cancelled audits starved other calls

**Found** on the reference cluster, and by the model tester who reviewed the code.

## Unknown qualifiers

At 3,000 to 7,000 a second, 25 to 57% got 503 instead of 404, and so did calls to a valid inactive version. Each had its own query, under the
lock that activations take. Now one query at most every 10 ms answers all that wait, and only a published version takes the lock. A cache of misses
would not help against distinct numbers, and could hide a new version.

An earlier build of this change answered 42,000 of 42,000 with 404, at 7,000 a second and a p99 of 242 ms. Before it, 13,320 got 503.

**Test.** `gateway::qualifiers`, with the control `skip_qualifier_batching`. **Cost.** An inactive version's first request waits 10 ms longer.

## Cancelled audits

Three cancelled audits took a gateway's three connections. The lock ended with the HTTP request, but the pool finishes a statement whose caller has gone.
A task now holds the lock until the statement ends. `clonesafe request` had the same mistake.

**Test.** `gateway::cancellation`.
