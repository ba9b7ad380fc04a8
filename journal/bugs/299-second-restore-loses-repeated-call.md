# After restores of two cells in turn, a payout remained only as a dead letter

**Found by** the model tester for the operator's tools. Cell 1 was restored and its orders were retried. A later restore of cell 0 lost the first execution's payouts, and 6 of 20 orders had none.

**Cause.** The first execution's call is the one in force, but its source has lost the row that it would send again. The repeated call's dead letter is never compared again.

**Fix.** The dead letter's cell adopts the lost call: it stores a forwarded row with that call's IDs, the tick of its receipt and the dead letter's payload. The existing recovery sends it again, suspended.
A staged cancellation or a redrive of the dead letter deletes that row. Making the dead letter pending was rejected: a cancellation of the first ID would miss it.

The model tester of this fix saw 6 of 400 cancelled calls commit, because a cancellation followed only one link to a lost call. It now follows all
(`staged_cancellation_reaches_the_call_that_its_lost_call_repeats`).

**Not covered.** A dead letter that may repeat any of several calls stays one, for the operator. A cancellation of the dead letter's ID stops an adopted call only once it has left its outbox.

**Tests.** `second_restore_loses_no_call_whose_repeat_is_a_dead_letter` in `messages::cells`, and the script `second_cell_restore_loses_payouts`.

**Cost.** One more transaction and a copy of the payload for each such dead letter, for the retention period.
