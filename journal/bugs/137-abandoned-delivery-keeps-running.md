# An abandoned delivery kept running

**Found by** the model tester for cells. With a gateway cut off from one host, up to 7 handlers ran with a `max_concurrency` of 4.

**Cause.** The gateway moved a delivery from a silent or disconnected host, which could still run its handler.

**Fix.** A delivery stays with that host until its deadline, or until the host's lease has ended.

**Test.** `stalls::delivery_stays_on_a_silent_host_until_its_lease_ends` in `crates/gateway`.

**Cost.** The deliveries on a lost host wait for its lease's expiry instead of 1 s.
