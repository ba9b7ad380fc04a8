# A generated request ID selected a cell that was down

**Found by** the model tester for the clients. Half of the reads of an HTTP route failed.

**Cause.** The random ID decided the cell.

**Fix.** The gateway generates IDs until the bucket's cell answers.

**Test.** `cells::outages::stalled_cell_gets_no_generated_id_and_only_its_share_of_the_concurrency`.

**Cost.** None.
