# A cancelled call outlived its tombstone

**Found by** the model tester for messages. After a restore, cancelled calls stayed listed, and committed at a `resume` one retention period later.

**Cause.** `cancel` stores a tombstone in the call's target cell. A suspended function's calls stay in their outbox, and the tombstone expired without them.
An outage of the source cell for that long had the same effect.

**Fix.** A tombstone expires only after every outbox that can have its call has been searched without a find. Otherwise it is searched again after a minute.
`messages list` first deletes the cancelled calls of its page. Deleting the calls in `cancel` alone would miss a cell that is down, and staged cancellations.

**Test.** `messages::cancellations::cancelled_call_of_a_suspended_function_outlasts_no_tombstone`.

**Cost.** One search of those outboxes for each batch of expired tombstones. `status` counts a cancelled call as pending until the next `list` or `resume`.
