# After restores of two cells in turn, a payout remained only as a dead letter

**Found by** the model tester for the operator's tools. Cell 1 was restored and its orders were retried. A later restore of cell 0 lost the first execution's payouts, and 6 of 20 orders had none.

**Cause.** The first execution's call is the one in force, but its source has lost the row that it would send again. The repeated call's dead letter is never compared again.

**Open.** The dead letter has the payload, and a redrive by its ID pays it. No automatic rule was built: a missing receipt can also have expired after the payment, so the comparison needs both cells' retention clocks.

**Test.** `known_issue_second_cell_restore_loses_payouts`
