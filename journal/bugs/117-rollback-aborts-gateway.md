# `rollback` aborted the gateway

**Found by** the model tester for clients, with a function whose only cell had been silent for 1 s.

**Cause.** A rollback omitted the silent cells, and `select_all` panics on an empty list. Its other callers have one element for each cell of the cluster, or for each gateway URL.

**Fix.** A rollback now has a rollout for each of the function's cells, and skips one only while it is down. It is stored, and the command fails with the cell's index.

**Test.** `cells::outages::rollback_is_stored_while_the_only_cell_of_its_function_is_down`.
