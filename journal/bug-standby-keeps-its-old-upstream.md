# A standby whose disk was full at a failover never streamed again

**Found by** the model tester for the core. Commits stayed stopped after space was freed, and `status` gave no reason.

**Cause:** Patroni remembers the new `primary_conninfo` before it writes `postgresql.conf`, and does not repeat a write that fails. The elector waited for Patroni without a limit.

**Fix:** every 5 s, the agent compares a following standby's setting with its primary, and writes the file itself if they differ. The fence does not depend on that setting.
Restarting the member was rejected, because it would end its trust while a peer is down.

**Test:** `failover::write_errors::standby_follows_a_new_primary_without_its_patroni`.
