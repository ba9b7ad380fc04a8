-- register_hosts, which also records the key of a host that joined after a restored backup, so that it
-- can be listed and revoked. Its token and expiry are unknown, so it must join again to renew its certificate.
CREATE OR REPLACE PROCEDURE clonesafe.register_hosts_with_keys(
    INOUT marker bigint[], host_ids text[], instance_ids text[], previous_epochs bigint[],
    addresses text[], ttl_ms bigint, public_keys bytea[],
    INOUT new_epochs bigint[] DEFAULT NULL, INOUT now_us bigint DEFAULT NULL, zones text[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT restored_at_us > 0 FROM clonesafe.history) THEN
        INSERT INTO clonesafe.host_keys
            (public_key, host_id, token_id, authority_version, certificate_expires_at)
        SELECT caller_key, caller_id, '', 0, now()
        FROM unnest(public_keys, host_ids) AS caller (caller_key, caller_id)
        -- The backup has every key that joined before it, so a removal in the backup covers no unknown key.
        WHERE NOT EXISTS (
            SELECT FROM clonesafe.host_keys, clonesafe.history WHERE host_id = caller_id
                AND (state <> 'removed' OR extract(epoch FROM state_changed_at) * 1000000 > restored_at_us))
        ORDER BY caller_id ON CONFLICT DO NOTHING;
        INSERT INTO clonesafe.additional_host_keys
        SELECT caller_id, caller_key FROM unnest(public_keys, host_ids) AS caller (caller_key, caller_id)
        WHERE NOT EXISTS (SELECT FROM clonesafe.host_keys WHERE public_key = caller_key)
        ORDER BY 1, 2 ON CONFLICT DO NOTHING;
        COMMIT;
    END IF;
    CALL clonesafe.register_hosts(
        marker, host_ids, instance_ids, previous_epochs, addresses, ttl_ms, new_epochs, now_us, zones);
END $$;
