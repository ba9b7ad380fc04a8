# An ordinary failover logged a loss of commits

**Found by** the project's tests beside other load. A node logged "the primary lacks commits that were acknowledged" and advised a restore, 62 ms before it found the successor.

**Cause.** A node that has committed on the successor marks the deposed primary as lost. Another node read that mark, and judged it by its last polls of the other members, which could be 500 ms old.

**Fix.** The node stops using the primary at once, as before. It then asks each other member on a new connection, and logs a loss only if none is a primary with a higher timeline.

**Tests.** `crates/ledger/tests/services/deposed_primary.rs` stops the backend that answers the node's polls of the standby. **Cost.** A true loss is logged up to 3 s later if a member is silent.
