-- outcome is the host's state, or the cause of the refusal.
CREATE OR REPLACE PROCEDURE clonesafe.admit_host(
    INOUT marker bigint[], caller_token_id text, caller_digest bytea, caller_host_id text,
    caller_key bytea, new_version integer, new_expiry timestamptz, INOUT outcome text DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    token clonesafe.join_tokens;
    host clonesafe.host_keys;
BEGIN
    SELECT * INTO token FROM clonesafe.join_tokens
    WHERE token_id = caller_token_id AND secret_digest = caller_digest;
    IF NOT FOUND THEN
        outcome := 'unknown_token';
    ELSIF token.is_revoked THEN
        outcome := 'revoked_token';
    ELSIF token.expires_at <= clock_timestamp() THEN
        outcome := 'expired_token';
    ELSE
        INSERT INTO clonesafe.host_keys
            (public_key, host_id, token_id, authority_version, certificate_expires_at)
        VALUES (caller_key, caller_host_id, caller_token_id, new_version, new_expiry)
        ON CONFLICT DO NOTHING;
        UPDATE clonesafe.host_keys
        SET token_id = caller_token_id, authority_version = new_version,
            certificate_expires_at = greatest(certificate_expires_at, new_expiry)
        WHERE public_key = caller_key AND host_id = caller_host_id AND state IN ('active', 'drained');
        SELECT * INTO host FROM clonesafe.host_keys WHERE public_key = caller_key;
        outcome := CASE WHEN host.host_id = caller_host_id THEN host.state ELSE 'name_taken' END;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
