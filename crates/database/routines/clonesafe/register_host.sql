-- new_epoch is NULL if the host is drained, revoked or removed, or if the caller has registered
-- before and another process holds the lease.
CREATE OR REPLACE FUNCTION clonesafe.register_host(
    target_host_id text, caller_instance_id text, caller_epoch bigint, caller_address text,
    ttl_ms bigint, OUT new_epoch bigint
) LANGUAGE plpgsql AS $$
DECLARE
    host clonesafe.hosts := clonesafe.lock_host(target_host_id);
    is_live boolean := coalesce(host.expires_at > clock_timestamp(), false);
BEGIN
    IF clonesafe.is_host_disabled(target_host_id) THEN
        new_epoch := NULL;
    ELSIF is_live AND host.instance_id = caller_instance_id AND host.previous_epoch >= caller_epoch THEN
        -- A resent or delayed registration must not end the epoch that its first copy started.
        new_epoch := host.epoch;
    ELSIF NOT is_live OR host.instance_id = caller_instance_id OR caller_epoch = 0 THEN
        INSERT INTO clonesafe.hosts (host_id) VALUES (target_host_id) ON CONFLICT DO NOTHING;
        PERFORM clonesafe.revoke_host(target_host_id);
        -- Like generations, epochs must not repeat after a restore from backup.
        new_epoch := clonesafe.allocate_generations(1, caller_epoch);
        UPDATE clonesafe.hosts
        SET instance_id = caller_instance_id, address = caller_address, epoch = new_epoch,
            previous_epoch = caller_epoch, ready_version_ids = '{}', ready_sequence = 0
        WHERE host_id = target_host_id;
    END IF;
    UPDATE clonesafe.hosts SET expires_at = clock_timestamp() + ttl_ms * interval '1 ms'
    WHERE host_id = target_host_id AND epoch = new_epoch;
END $$;
