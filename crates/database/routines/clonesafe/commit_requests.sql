-- Called by guard_commit. A ledger node of release 0.1.0 calls it directly, and enforces no unique_fields.
CREATE OR REPLACE PROCEDURE clonesafe.commit_requests(
    INOUT marker bigint[], host_ids text[], slot_indexes integer[], generations bigint[],
    credential_expiries_ms bigint[], deadlines_ms bigint[], function_names text[],
    request_ids text[], version_ids bigint[], cold_starts boolean[], declared_counts integer[],
    fingerprints bytea[], encrypted_responses bytea[],
    entry_items integer[], entry_indexes integer[], entry_texts text[],
    INOUT outcomes text[] DEFAULT NULL, INOUT errors text[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    added clonesafe.authorized_requests;
BEGIN
    DELETE FROM clonesafe.authorized_requests
    WHERE transaction_id = pg_current_xact_id_if_assigned() RETURNING * INTO added;
    IF NOT FOUND THEN
        RAISE insufficient_privilege USING MESSAGE = 'a node of release 0.1.0 cannot commit; upgrade it';
    END IF;
    CALL clonesafe.commit_requests_v3(
        marker, host_ids, slot_indexes, generations, credential_expiries_ms, deadlines_ms,
        function_names, request_ids, version_ids, cold_starts, declared_counts, fingerprints,
        encrypted_responses, entry_items, entry_indexes, entry_texts,
        added.attempt_ids, added.canonical_fingerprints,
        added.value_items, added.value_hashes, added.callers, added.filter_first_epoch,
        added.filter_content_id, added.match_keys, added.match_epochs, NULL, NULL, outcomes, errors);
END $$;
