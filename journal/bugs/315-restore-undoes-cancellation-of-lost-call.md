# A second restore undoes the cancellation of a lost call

- **Found by** the model tester of bug 299's fix.
- **How it shows.** After cell 1's restore, staged cancellations of repeated calls cancel the lost calls in cell 0. After a restore of cell 0 to before that, 47 of 400 cancelled calls committed.
- **Cause**, by reading. `apply_cancellation` cancels the lost call directly, and keeps no forwarded row that would be sent again.
- **Open**, and not tried.
- **Test.** `known_issue_restore_of_the_lost_calls_cell_keeps_its_staged_cancellation`
