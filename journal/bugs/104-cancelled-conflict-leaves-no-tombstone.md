# The cancellation of a conflict left no tombstone

**Found by** the model tester for messages. A message committed right after `cancel` had succeeded for a `request_id_conflict` with its ID.

**Cause.** Such a dead letter has its own `conflict_id`, and a new message meets only the row with 0.

**Fix.** `cancel_messages` inserts that row whenever the key has any.

**Test.** `messages::cancellations::cancellation_of_a_conflict_cancels_a_later_message`.

**Cost.** None.
