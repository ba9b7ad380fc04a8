-- Called by ledger nodes of release 0.3.0, and by guard_transaction, whose commit_item has the layout of that
-- release. An element of entry_texts whose index is -1 is no entry, but an element of outbox_rows.
CREATE OR REPLACE PROCEDURE clonesafe.commit_requests_v3(
    INOUT marker bigint[], host_ids text[], slot_indexes integer[], generations bigint[],
    credential_expiries_ms bigint[], deadlines_ms bigint[], function_names text[],
    request_ids text[], version_ids bigint[], cold_starts boolean[], declared_counts integer[],
    fingerprints bytea[], encrypted_responses bytea[],
    entry_items integer[], entry_indexes integer[], entry_texts text[],
    attempt_ids bigint[], canonical_fingerprints bytea[], value_items integer[], value_hashes uuid[],
    callers text[],
    filter_first_epoch bigint, filter_content_id uuid, match_keys integer[], match_epochs bigint[],
    takeover_epochs bigint[], takeover_sequences bigint[],
    INOUT outcomes text[] DEFAULT NULL, INOUT errors text[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    outbox_items integer[];
    outbox_rows text[];
BEGIN
    IF -1 = ANY (entry_indexes) THEN
        SELECT array_agg(item) FILTER (WHERE index = -1), array_agg(text) FILTER (WHERE index = -1),
            array_agg(item) FILTER (WHERE index >= 0), array_agg(index) FILTER (WHERE index >= 0),
            array_agg(text) FILTER (WHERE index >= 0)
        INTO outbox_items, outbox_rows, entry_items, entry_indexes, entry_texts
        FROM unnest(entry_items, entry_indexes, entry_texts) AS element (item, index, text);
    END IF;
    CALL clonesafe.commit_requests_v4(
        marker, host_ids, slot_indexes, generations, credential_expiries_ms, deadlines_ms,
        function_names, request_ids, version_ids, cold_starts, declared_counts, fingerprints,
        encrypted_responses, entry_items, entry_indexes, entry_texts,
        attempt_ids, canonical_fingerprints, value_items, value_hashes, callers,
        filter_first_epoch, filter_content_id, match_keys, match_epochs, takeover_epochs, takeover_sequences,
        outbox_items, outbox_rows, outcomes, errors);
END $$;
