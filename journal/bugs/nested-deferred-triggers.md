# A trigger that a deferred trigger queued ran early

**Found by** the model tester for the clients. A model tester of the first fix found its two regressions.

**Symptom.** A deferred trigger posted two entries, whose own deferred trigger checks the balance. That check ran after the first entry, so the payment was refused or got correcting entries.
Version 0.1.0 was right for an invocation's last block.

**Cause.** [A block's `COMMIT`](09-deferred-triggers.md) runs its triggers with `SET CONSTRAINTS ... IMMEDIATE`, and that mode is in effect while they run.

**Fix.** PostgreSQL selects the due events before it runs the first. So each invocation first queues an event of the trigger `start_round`, which defers the function's triggers again and queues its own next event.
The selected events still run, and new ones wait. `run_trigger_rounds` repeats that until a round writes no table with such a trigger. It does nothing unless a queued trigger can write, because its
own write gives the open savepoints a transaction ID, by which the endpoint tells a block that has written.

| Option | Result |
|---|---|
| Leave the triggers of a last block without settings to the runner's `COMMIT` | The first fix did, and is undone. Other blocks kept the bug. A chain of 24 triggers exceeded the guard's 15 rounds. The runner's `RESET ALL` cleared a setting that the endpoint had not followed, so a wrong row committed. |
| Make one constraint immediate at a time | It changes the order of the events, and a trigger that queues itself still runs early. |
| Refuse every trigger that queues another | It refuses the chains whose result does not depend on the order. |
| Put `start_round` on a table in the schema `clonesafe` | One command must name it and the function's triggers, and the function's role must not use that schema. |

**Still open.** No catalog has a constraint's current mode, so `start_round` restores the initial one. The invocation fails if the text of the block or of a routine may have set another.
A computed `SET CONSTRAINTS` is missed (`known_issue_trigger_that_a_deferred_trigger_queues_ignores_a_computed_mode`); a computed `IMMEDIATE` was right before this fix.
The rounds also need the table statistics and a write that the sources show. Those two limits come from reading the code, and have no test.

**Tests.** The tests of deferred triggers in `sql::hidden_effects`.

**Cost.** One insert and one delete in an unlogged table for each SQL invocation, and one catalog query whenever deferred triggers run. Neither adds a round trip, and their time was not measured.
A function can name that table and so request a lock on it. As for a catalog, that delays other SQL invocations until the lock monitor suspends the function.

The model tester for SQL showed that the refusal includes programs that were right before: a routine that is never called has the command, the mode was set back or rolled back, or the write queues no event.
With this fix and the discarding of cached plans, a backend's CPU time rose from 52 to 132 ms for 20 blocks with a writing deferred trigger, and from 51 to 137 ms for 40 changes of connection.
Those are medians of three runs on a busy machine.
