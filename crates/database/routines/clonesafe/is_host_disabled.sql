-- register_host calls this with the host locked, so a revocation needs no node to know of it.
CREATE OR REPLACE FUNCTION clonesafe.is_host_disabled(target_host_id text) RETURNS boolean
LANGUAGE sql VOLATILE AS $$
    SELECT coalesce(bool_and(state <> 'active'), false) FROM clonesafe.host_keys
    WHERE host_id = target_host_id;
$$;
