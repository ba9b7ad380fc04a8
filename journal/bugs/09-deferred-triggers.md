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

This fix ran [the triggers that a deferred trigger queues](nested-deferred-triggers.md) too early.

**Tests.** `sql::session_state::deferred_trigger_refuses_a_commit_by_the_settings_of_its_block`, and two programs of `sql::comparison`.

**Cost.** One catalog query for each invocation that writes, and one round trip after its first block. With deferrable constraints, one after each block.
