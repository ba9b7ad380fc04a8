-- A reload of the configuration can change the setting in the middle of a transaction.
CREATE OR REPLACE FUNCTION clonesafe_api.authorize_commit(
    secret bytea, host_ids text[], slot_indexes integer[], generations bigint[],
    credential_expiries_ms bigint[], deadlines_ms bigint[], function_names text[],
    request_ids text[], version_ids bigint[], cold_starts boolean[], declared_counts integer[],
    fingerprints bytea[], encrypted_responses bytea[],
    entry_items integer[], entry_indexes integer[], entry_texts text[]
) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- The time of a comparison of hashes tells nothing about the secret.
    IF NOT EXISTS (
        SELECT FROM clonesafe.sql_functions
        WHERE function_name = function_names[1] AND role_name = session_user
            AND commit_secret_hash = sha256(secret)
    ) THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the runner can commit an invocation';
    END IF;
    PERFORM clonesafe.check_replication_role();
    INSERT INTO clonesafe.commit_guards (round, arguments) VALUES (1, (
        host_ids, slot_indexes, generations, credential_expiries_ms, deadlines_ms, function_names,
        request_ids, version_ids, cold_starts, declared_counts, fingerprints, encrypted_responses,
        entry_items, entry_indexes, entry_texts));
END $$;
