-- Only nodes of release 0.1.0 call these procedures, and check_history refuses such a node.
DROP PROCEDURE clonesafe.exchange_key_ring, clonesafe.expire_requests, clonesafe.lookup_requests,
    clonesafe.set_host_state, clonesafe.set_retention_period;
