# A paused gateway held the feed's lock

**Found by** the model tester for messages. The other gateway then served no feed and no Event for 38 s.

**Cause.** One statement assigned the positions and returned the entries, so the lock lasted until the gateway had read them.

**Fix.** `commit_feed_positions` commits before the read.

**Test.** `messages::outages::paused_gateway_holds_no_lock_on_the_feed`.

**Cost.** One more replicated commit for each page and cell.
