# A stall used up a message's retries

**Found by** the model tester for messages. A pause of the host made dead letters of correct messages.

**Cause.** Every timeout of a delivery's handler counted as a function error.

**Fix.** The gateway counts it as an outage if the host was silent for 2 s during the delivery, or, with `[sql]`, the database or every ledger node.
The stall of one among several ledger nodes is visible only to the host, and is not covered.

**Test.** `messages::outages::timeout_during_a_hosts_pause_is_no_failure`. No test covers the rule for `[sql]`.

**Cost.** A handler that times out by itself during a stall runs once more.
