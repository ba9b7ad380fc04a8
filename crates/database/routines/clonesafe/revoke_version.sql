-- Ends the version's traffic and takeovers, and then revokes its slots, so commits need no lock on the
-- version. A takeover reads the state under its host's shared lock: it has either committed before
-- lock_host returns here, or it sees the new state.
CREATE OR REPLACE PROCEDURE clonesafe.revoke_version(INOUT marker bigint[], target_version_id bigint)
LANGUAGE plpgsql AS $$
DECLARE
    target_host_id text;
BEGIN
    PERFORM clonesafe.lock_catalog();
    UPDATE clonesafe.function_versions SET state = 'revoked', retained_until = NULL
    WHERE version_id = target_version_id;
    UPDATE clonesafe.functions SET canary_version_id = NULL, canary_percent = 0
    WHERE canary_version_id = target_version_id;
    COMMIT;
    FOR target_host_id IN SELECT host_id FROM clonesafe.hosts LOOP
        -- One transaction for each host keeps other functions' commits from waiting for the whole
        -- fleet. The final commit makes all of them durable.
        SET LOCAL synchronous_commit = off;
        PERFORM clonesafe.lock_host(target_host_id);
        PERFORM FROM clonesafe.slots
        WHERE host_id = target_host_id AND version_id = target_version_id AND generation IS NOT NULL
        ORDER BY slot_index FOR NO KEY UPDATE;
        UPDATE clonesafe.slots SET generation = NULL
        WHERE host_id = target_host_id AND version_id = target_version_id AND generation IS NOT NULL;
        COMMIT;
    END LOOP;
    CALL clonesafe.commit_with_marker(marker);
END $$;
