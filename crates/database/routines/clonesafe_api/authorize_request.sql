-- Called by ledger nodes of release 0.2.0, which have no filter, and whose commits have no caller.
-- authorize_commit checks the secret, and its error rolls back the insert.
CREATE OR REPLACE FUNCTION clonesafe_api.authorize_request(
    secret bytea, host_ids text[], slot_indexes integer[], generations bigint[],
    credential_expiries_ms bigint[], deadlines_ms bigint[], function_names text[],
    request_ids text[], version_ids bigint[], cold_starts boolean[], declared_counts integer[],
    fingerprints bytea[], encrypted_responses bytea[],
    entry_items integer[], entry_indexes integer[], entry_texts text[],
    attempt_ids bigint[], canonical_fingerprints bytea[], value_items integer[], value_hashes uuid[]
) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- A write after authorize_commit would cost guard_commit another round.
    INSERT INTO clonesafe.authorized_requests
    VALUES (pg_current_xact_id(), attempt_ids, canonical_fingerprints, value_items, value_hashes);
    PERFORM clonesafe_api.authorize_commit(
        secret, host_ids, slot_indexes, generations, credential_expiries_ms, deadlines_ms,
        function_names, request_ids, version_ids, cold_starts, declared_counts, fingerprints,
        encrypted_responses, entry_items, entry_indexes, entry_texts);
END $$;
