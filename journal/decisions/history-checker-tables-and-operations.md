# The history checker: a function's own tables, and operations

## Ordering a transaction that began early

P4 is checked by transaction IDs: a generation's commits must precede its successor's. A staged commit
gets its ID just before the fence. An invocation's SQL transaction gets it at the first statement, so
the interesting failure (begin, pause, takeover, commit) would look ordered.

| Option | Result |
|---|---|
| `committed_at` | Clock jumps break it. |
| `track_commit_timestamp` | The same, and it changes the server's settings. |
| A sequence, drawn during `COMMIT` | It orders only the function's own commits, and not a revocation. |
| The snapshot's `xmax`, recorded by a deferred trigger of the function | Chosen. Every lower ID was assigned before the fence, so it is comparable with every other commit. |

The table has no unique key, so that a second commit stays visible. A counter's `RETURNING` value is in the
response, so a lost or doubled update shows as a gap or a repeat.

## Seeded defects

The services' faults call a mutated copy of a procedure. The commit guard calls the original by name, so
those faults miss this path. `--database-script` replaces the procedures in the database instead, and
the test has no warm staged load, which could supply the violation. Its first two forms missed the stale
write in some runs: workers with a limit of 10 invocations did not outlive a lease outage, and without the
limit nothing resumed after it, so no successor had a commit. The cold function now supplies those.

## When a command has taken effect

"After `revoke` returns" needs a position among commits. The checker takes a transaction ID after the
command. A deposed primary could return one that is too low, so the transaction also writes a logical
message, which makes its commit wait for replication.

The function cannot report its version number, which is assigned after the image is built. Each deploy
passes a label in the environment instead.

Commands come from a generator of their own, so every seed keeps its faults.

## A replay that never succeeds

The earlier rules accept 503 for any attempt. A rotation that made stored responses unreadable would have
passed them. In rounds without a fault, a committed request must therefore replay at the first attempt, and
every other must get an answer. Both rules depend on spare CPU, so they are reported as `availability`.

## Runs

All used development builds on a 32-core machine with a load average of 250 to 430 from other work.

- The first upgrade run shared one scheduler group with a compiler and got about one core. One recovery
  took 104 s, and the run was stopped without a verdict. Later runs had a group of their own with a higher weight.
- The second (300 warm, 40 cold and 40 SQL requests a second) broke none of P1 to P6 and failed no replay,
  but 973 requests got no answer. After two restarts of the primary, the SQL function stayed congested for
  100 s. Hosts aborted about 90 executions a second at `handler_timeout`, and transactions took 0.6 s instead of
  0.15 s. With the SQL load alone, the same restarts cost 10 s.
- Two seeded runs (65 faults, 20 operations, 612,000 requests) had the same result: no violation of P1 to P6,
  and 5,997 requests without an answer. The SQL function never recovered from the first long pause.
- On a quieter machine the congestion did not appear, even at 150 requests a second. It needs slow
  transactions. A trigger that sleeps 0.12 s for each row, and a pause of both ledger nodes for 15 s,
  produce it without CPU load:

| Wait for a backend | Unanswered requests | Aborted executions | Normal latency after the pause |
|---|---|---|---|
| Until the deadline | 1,606 | 12,539 | Not within 80 s |
| A quarter of the remaining time | 0 | 147 | After about 30 s |

With that bound, the two seeds and the upgrade passed at the same rates. The machine was less busy by then
(a load average of 110 to 290), so the table is the evidence for the fix, and those runs are not.

One short run found a violation of the contract. On a full disk the server could not extend a table, the
function got that error from its statement, and 23 clients got a function error instead of 503. The same
fault did not cause it in the other runs.
