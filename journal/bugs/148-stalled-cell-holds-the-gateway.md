# A stalled cell's requests used up a function's limits

**Found by** the model reviewer of the code. They held its `max_concurrent_requests`, and the gateway's bytes if they were Events or their clients had disconnected.

**Cause.** The limit counted all cells together. Events took no share of their cell, and a synchronous request's share ended with its connection instead of its attempt.

**Fix.** While a cell's database or ledger nodes are silent, its requests are admitted only below an equal share of the limit. Events take their cell's share, and an attempt holds it until it ends.

**Test.** `cells::outages::stalled_cell_gets_no_generated_id_and_only_its_share_of_the_concurrency`. The two cases of bytes need 1 GiB of requests, and have no test.

**Cost.** In a failover, a function near its limit gets 429 earlier.
