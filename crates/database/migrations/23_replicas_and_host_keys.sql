-- The previous migration takes an announcement after the server's start for one that was made on this server.
-- A promoted replica has replayed such announcements from its original.
UPDATE clonesafe.current_server SET started_at = NULL
WHERE started_at IS NOT NULL
    AND (SELECT applied_at = now() FROM clonesafe.migrations WHERE version = 22)
    AND (SELECT max(announced_at) <= pg_last_xact_replay_timestamp() FROM clonesafe.service_addresses);

-- Keys with a valid certificate whose host has another key in host_keys: the host has joined again since
-- a restored backup. Nothing tells which of its keys is the latest, so a revocation covers them all.
CREATE TABLE clonesafe.additional_host_keys (
    host_id text COLLATE "C",
    public_key bytea,
    PRIMARY KEY (host_id, public_key)
);

CREATE OR REPLACE PROCEDURE clonesafe.register_hosts_with_keys(
    INOUT marker bigint[], host_ids text[], instance_ids text[], previous_epochs bigint[],
    addresses text[], ttl_ms bigint, public_keys bytea[],
    INOUT new_epochs bigint[] DEFAULT NULL, INOUT now_us bigint DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT restored_at_us > 0 FROM clonesafe.history) THEN
        INSERT INTO clonesafe.host_keys
            (public_key, host_id, token_id, authority_version, certificate_expires_at)
        SELECT caller_key, caller_id, '', 0, now()
        FROM unnest(public_keys, host_ids) AS caller (caller_key, caller_id)
        WHERE NOT EXISTS (SELECT FROM clonesafe.host_keys WHERE host_id = caller_id)
        ORDER BY caller_id ON CONFLICT DO NOTHING;
        INSERT INTO clonesafe.additional_host_keys
        SELECT caller_id, caller_key FROM unnest(public_keys, host_ids) AS caller (caller_key, caller_id)
        WHERE NOT EXISTS (SELECT FROM clonesafe.host_keys WHERE public_key = caller_key)
        ORDER BY 1, 2 ON CONFLICT DO NOTHING;
        COMMIT;
    END IF;
    CALL clonesafe.register_hosts(
        marker, host_ids, instance_ids, previous_epochs, addresses, ttl_ms, new_epochs, now_us);
END $$;

-- The caller has locked the host. A removed key without a token stays on the revocation list for good.
CREATE OR REPLACE FUNCTION clonesafe.revoke_host(target_host_id text) RETURNS void LANGUAGE sql AS $$
    SELECT FROM clonesafe.slots WHERE host_id = target_host_id AND generation IS NOT NULL
    ORDER BY slot_index FOR NO KEY UPDATE;
    UPDATE clonesafe.slots SET generation = NULL
    WHERE host_id = target_host_id AND generation IS NOT NULL;
    UPDATE clonesafe.hosts SET expires_at = '-infinity' WHERE host_id = target_host_id;
    INSERT INTO clonesafe.host_keys
        (public_key, host_id, token_id, state, authority_version, certificate_expires_at)
    SELECT additional.public_key, host_id, '', 'removed', 0, now()
    FROM clonesafe.additional_host_keys AS additional JOIN clonesafe.host_keys USING (host_id)
    WHERE host_id = target_host_id AND (state = 'revoked'
        -- Only this transaction's removal counts: an earlier one can precede the additional key's join.
        OR (state = 'removed' AND state_changed_at BETWEEN now() AND clock_timestamp()))
    ON CONFLICT DO NOTHING;
$$;
