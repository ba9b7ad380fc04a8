# A stall of the database moved a queue's lease

**Found by** the model tester for cells. After a pause of 4 s, 6 handlers ran with a `max_concurrency` of 4.

**Cause.** The lease expired while nobody could renew it, and another gateway claimed the running messages first.

**Fix.** Another relay first marks an expired lease, and takes it only if its holder has not renewed it 2 s later. A gateway that reaches no host or ledger node renews it until its deliveries have ended.

**Test.** `messages::outages::lease_that_has_expired_in_a_databases_pause_stays_with_its_relay`.

**Cost.** A dead gateway's queues move after 5 s instead of 3 s.
