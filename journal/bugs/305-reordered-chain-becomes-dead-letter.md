# A reordered chain's payout became a dead letter after a restore

**Found by** the model tester of bug 115's fix. The retry staged two settlements with stable IDs in reverse order, and 2 of 48 payouts became `repeated_after_restore` although they had not run.

**Cause.** A call's origin comes from its index, so each settlement had the origin of the other's lost execution.

**Fix.** A receipt that matches only by origin does not count if its own staging request is staged, stored or committed again.
Treating every UUIDv5 as stable was rejected: one that derives from a fresh value would pay twice.

**Not covered.** In a reordered chain of three calls, the last can still become a dead letter.

**Test.** `messages::cells::reordered_chains_with_stable_ids_lose_no_call_after_a_restore`. **Cost.** More queries for a call that matches only by origin.
