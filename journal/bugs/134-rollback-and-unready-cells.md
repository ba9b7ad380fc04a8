# `rollback` needed hosts in every cell, and skipped a cell that had recovered

**Found by** the model testers for clients and for the code review. A cell without hosts kept the bad version serving in all others. A cell whose database stalled at the
command's start got a version that none of its hosts had, and refused about 100 requests while the command succeeded.

**Cause.** The cells were selected once, by one second's silence of their databases.

**Fix.** `CellRollouts` decides at the switch. It skips a cell that has no responsive host, or whose database has been silent for longer than a failover, and starts
that cell's rollout if it returns. A command that has skipped a cell fails with its index.

**Tests.** `cells::outages::rollback_applies_while_another_cell_has_no_host` and `rollback_that_has_skipped_a_cell_fails_although_the_cell_returns`.

**Cost.** A rollback in the first 5 s of a cell's outage waits for the rest of them.
