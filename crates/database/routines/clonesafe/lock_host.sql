-- Excludes takeovers, which could otherwise add a slot row that revoke_host does not see.
CREATE OR REPLACE FUNCTION clonesafe.lock_host(target_host_id text) RETURNS clonesafe.hosts
LANGUAGE sql AS $$
    SELECT pg_advisory_xact_lock(hashtext('clonesafe.hosts'), hashtext(target_host_id));
    SELECT * FROM clonesafe.hosts WHERE host_id = target_host_id FOR NO KEY UPDATE;
$$;
