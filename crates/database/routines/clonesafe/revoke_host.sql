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
