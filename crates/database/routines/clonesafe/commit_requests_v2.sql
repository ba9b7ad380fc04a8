-- Called by ledger nodes of release 0.2.0, which have no filter, and whose commits have no caller.
CREATE OR REPLACE PROCEDURE clonesafe.commit_requests_v2(
    INOUT marker bigint[], host_ids text[], slot_indexes integer[], generations bigint[],
    credential_expiries_ms bigint[], deadlines_ms bigint[], function_names text[],
    request_ids text[], version_ids bigint[], cold_starts boolean[], declared_counts integer[],
    fingerprints bytea[], encrypted_responses bytea[],
    entry_items integer[], entry_indexes integer[], entry_texts text[],
    attempt_ids bigint[], canonical_fingerprints bytea[], value_items integer[], value_hashes uuid[],
    INOUT outcomes text[] DEFAULT NULL, INOUT errors text[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    CALL clonesafe.refuse_release_without_cells();
    CALL clonesafe.commit_requests_v3(
        marker, host_ids, slot_indexes, generations, credential_expiries_ms, deadlines_ms,
        function_names, request_ids, version_ids, cold_starts, declared_counts, fingerprints,
        encrypted_responses, entry_items, entry_indexes, entry_texts,
        attempt_ids, canonical_fingerprints, value_items, value_hashes, NULL, NULL, NULL, NULL, NULL, NULL, NULL,
        outcomes, errors);
END $$;
