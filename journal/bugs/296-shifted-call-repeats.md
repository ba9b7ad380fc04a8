# A retry with other messages repeated its call after a restore

**Found by** the model tester for the operator's tools. The retry staged a notification before its payout, and 11 of 20 orders had two payouts.

**Cause.** Calls were compared by their index among all messages of the request.

**Fix.** The index counts only calls to the same function. If their number differs between the executions, each new call is a dead letter while any lost one is in force.
A lost call whose request ID the retry stages too is no repeat of another, which the first version had also got wrong.
Ignoring the index always was rejected: a deterministic request with several calls would need a redrive for each one that the restore has lost.

The tester's second trigger paid 8 of 12 batches twice: two orders stage one settlement with a chosen ID, and the other order is retried first. The settlement's origin had replaced its ID in the comparison.
A receipt now has both, and either matches (`call_that_another_request_stages_after_a_restore_repeats_none_of_its_own_calls`).

As many calls in another order still repeated. The ledger node now gives each call its rank by payload, and digests of its siblings' payloads and request IDs ([bug 306](306-longer-chain-repeats-call.md)).
Equal payloads identify a call in any order. With other payloads, each new call is a dead letter while any lost one is in force.

**Not covered.** In the second trigger, a chain of two more calls with default IDs whose first was lost.
If the order and the payloads both change, a staged cancellation reaches the lost call with the same index, which can be another one.

**Tests.** `retry_with_other_calls_after_a_restore_repeats_no_call`, `call_at_the_index_of_another_lost_call_is_no_repeat` and the two `reordered_calls_*` in `messages::cells`.

**Cost.** A commit with staged messages sorts them, and hashes the payloads of several calls to one function. That was not measured.
Such calls whose payloads have a timestamp or a generated ID, or that a ledger node of release 0.3.0 has committed, now need a redrive if the restore has lost only some.
