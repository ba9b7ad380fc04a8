-- outcome is new_state, or the cause of the refusal. Revoking and removing fence the host's
-- workers in this transaction. Revoking also revokes its join token, which it may have kept.
CREATE OR REPLACE PROCEDURE clonesafe.set_host_state_in_order(
    INOUT marker bigint[], target_host_id text, new_state text, start_time_us bigint,
    INOUT outcome text DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz := timestamptz 'epoch' + start_time_us * interval '1 microsecond';
    lease clonesafe.hosts := clonesafe.lock_host(target_host_id);
    host clonesafe.host_keys;
BEGIN
    SELECT * INTO host FROM clonesafe.host_keys WHERE host_id = target_host_id
    ORDER BY state = 'removed' LIMIT 1 FOR NO KEY UPDATE;
    IF host.state = new_state THEN
        outcome := new_state;
    ELSIF NOT FOUND OR host.state = 'removed' THEN
        outcome := 'unknown_host';
    ELSIF host.state = 'revoked' AND new_state <> 'removed' THEN
        outcome := 'revoked';
    -- A revocation is final in any order, so it yields only to a removal, which frees the name.
    ELSIF clonesafe.is_command_overtaken(
        CASE new_state WHEN 'revoked' THEN 'removal/' ELSE 'host/' END || target_host_id, start_time
    ) THEN
        outcome := 'superseded';
    ELSIF new_state = 'removed' AND lease.expires_at > clock_timestamp() THEN
        outcome := 'live';
    ELSE
        outcome := new_state;
        UPDATE clonesafe.host_keys SET state = new_state, state_changed_at = clock_timestamp()
        WHERE public_key = host.public_key;
        IF new_state IN ('revoked', 'removed') THEN
            PERFORM clonesafe.revoke_host(target_host_id);
        END IF;
        IF new_state = 'revoked' THEN
            UPDATE clonesafe.join_tokens SET is_revoked = true WHERE token_id = host.token_id;
        ELSIF new_state = 'removed' THEN
            DELETE FROM clonesafe.slots WHERE host_id = target_host_id;
            DELETE FROM clonesafe.hosts WHERE host_id = target_host_id;
            PERFORM clonesafe.record_command('removal/' || target_host_id, start_time);
        END IF;
    END IF;
    IF outcome = new_state THEN
        PERFORM clonesafe.record_command('host/' || target_host_id, start_time);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
