# Deferred triggers ran without their block's settings

**Found by** the model tester for the connectors. The model tester for the clients found the last two symptoms.

**Symptom.** Under row-level security on a setting, a trigger that checks a journal saw no rows, and 10 of 10 unbalanced journals committed.
A trigger's writes were missing after `COMMIT`, so three withdrawals of 80 passed on a balance of 100. `SET CONSTRAINTS` outlived its block.

**Cause.** `COMMIT` is a released savepoint, so triggers ran inside the runner's own commit, after its `RESET ALL`.

**Fix.** `transaction/block_end.rs` runs the constraint triggers by name, with the settings of their block's `COMMIT`: before the next statement, or else
just before the runner's `RESET ALL`, which stays. At first a failure left them queued, so that a later block could satisfy them. The model tester for the clients so got an overdraft of 500 on a balance of 100 accepted. A failure now fails the invocation, and deferred foreign keys and unique constraints are checked too.
PostgreSQL cannot run a part of a trigger's queue, so the invocation fails if blocks with different settings have left one.

At first any open block held the triggers back, so an audit connection let the three withdrawals pass again. Now only a block with triggers of its own does,
and the invocation fails if that delays a trigger that writes.

The triggers also ran inside other connections' savepoints, whose rollback undid them. A block that holds nothing now gives up its savepoints first, and for any other they count as a write.

Dropping `RESET ALL` was rejected. It gives all triggers the last connection's settings, and the runner's statements too.

## Triggers that a deferred trigger queues

The model tester for the clients found that this fix broke a deferred trigger which posts two entries, if their own deferred trigger checks the balance. `SET CONSTRAINTS ... IMMEDIATE` is in effect while the queue runs, so the check ran after the first entry:
the payment was refused, or got correcting entries. Version 0.1.0 was right for an invocation's last block. If that block has no settings, its triggers now run inside the runner's `COMMIT` again, whose guard allows 15 levels.

An earlier block, or one with settings, still has the bug. `sql::hidden_effects` has a test for each. Neither option for it was built:

| Option | Obstacle |
|---|---|
| Make one constraint immediate at a time | It changes the order of the queued events, and a trigger that queues itself still runs early. |
| Keep an event first in the queue, whose trigger defers the constraints again | It is left to try. Each invocation needs that event, and its write gives a savepoint a transaction ID, by which the endpoint tells a block that has written. |

## Tests and cost

**Tests.** `sql::session_state::deferred_trigger_refuses_a_commit_by_the_settings_of_its_block`, and two programs of `sql::comparison`.

**Cost.** One catalog query for each invocation that writes, and one round trip after its first block. With deferrable constraints, one after each block.
