# One function's reservations blocked every large commit

**Found by** the model tester for the commit. With one cell down, other functions got 503 for responses over 32 KiB in the healthy cell.

**Cause.** A large commit that waited for its value's home held the share of all large commits, on its host and on the ledger node.

**Fix.** On a host, a function whose commits may reserve values has its own batchers and shares. The ledger node reserves before it takes a share.

**Test.** `cells::outages::large_commit_that_waits_for_another_cell_delays_no_other_function`.

**Cost.** Another connection to each ledger node for each such function, once it has a large commit.
