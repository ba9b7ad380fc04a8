# The test of pauses inside transactions depended on chance

**Found by** CI, where `promises_hold_through_pauses_inside_transactions_and_revocations_under_load` failed once. Its three assertions
printed the same text.

**Cause.** The failed run's output says "No violation" and "Passed", and has no line about an idle transaction. So the second assertion
failed: none of the three pauses had landed inside a transaction. The model that reviewed the design put that chance at 2 to 3%. The
system was right, and the test was wrong to rely on it.

**Fix.** The ledger node's pause is now `pause-in-transaction`. It stops the node, checks in `pg_stat_activity` that this node still
has an open transaction, and otherwise continues it and tries again. The load, seeds, durations and assertions are the same. Each
assertion has its own message, and a failed run's message starts with its violations.

**Cost.** None in the product.
