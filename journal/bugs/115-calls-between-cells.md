# Calls between cells were lost or repeated

**Found by** the model tester for cells. The [decision](../decisions/restored-cells.md#messages-between-cells) has the design. The tests are in `messages::cells`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore of cell 1, 10 of 10 orders of cell 0 had no payout. | The source deleted a row once the target had it. | It keeps the row, and forwards it again if the target lacks its receipt. | `restored_cell_gets_its_lost_calls_and_cancellations_again` |
| 6 of 10 retried orders of cell 1 had two payouts. | The second execution's call had another default request ID. | Receipts name the staging request, and the repeat becomes a dead letter. | `request_that_executes_again_after_its_cells_restore_repeats_no_call` |
| 16 of 1,467 calls committed twice after a long outage of their source. | Only the request ID stopped a second copy, and it had expired. | The receipt stays while the source has the row. | `call_that_stays_in_its_outbox_beyond_the_retention_period_commits_once` |

**Not covered.** A backup that is older than the retention period, and rows that nodes of release 0.3.0 have staged or forwarded.
A lost call that becomes due before its repeat has been compared.

**Cost.** A message to another cell takes one more replicated read in its target. Its payload stays in its source for the retention period, and its target stores a row of about 200 bytes.

The model tester for the commit found that the first fix forwarded expired calls again after a restore of both cells. `restore_of_both_cells_repeats_no_call_that_expired_between_their_backups` covers that.
It also found that the second call of a chain still repeated, in 9 of 40 orders, which `chain_that_executes_again_after_its_cells_restore_repeats_no_call` covers.

Two more gaps:

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A chain of two calls paid twice in 6 of 40 orders. | Only a restored cell compared its calls, and the retry's first call can commit in any cell. | A call passes `is_after_restore` on to those that it stages, while any cell's restore is within the retention period. | `chain_that_continues_in_another_cell_after_a_restore_repeats_no_call` |
| A cancellation of the retry's default ID left the lost execution's void pending. | Nothing linked the two IDs. | A staged cancellation follows a link from the dead letter. An operator's does not, because it is how a dead letter is removed. | `cancellation_reaches_the_call_of_an_execution_that_a_restore_has_lost`, `cancellation_in_the_outbox_stops_the_lost_call_of_a_suspended_function` |

After a restore, such chains wait while any cell is down. With several cells, a staged cancellation updates its tombstone once more. Neither was measured.
