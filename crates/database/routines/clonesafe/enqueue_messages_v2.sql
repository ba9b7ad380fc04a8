-- Stores each message unless its key is stored or its request ID is committed. The caller has looked the
-- request IDs up, at a time when the open key epoch was first_epoch or a later one.
--
-- stored_* describe the row with each item's key. They are NULL if it has none, because the ID is committed.
-- An item with a cause is stored as a dead letter, and one with a source cell together with its receipt.
CREATE OR REPLACE PROCEDURE clonesafe.enqueue_messages_v2(
    INOUT marker bigint[], gateway_time timestamptz, first_epoch bigint,
    function_names text[], request_ids text[], conflict_ids bigint[], message_ids bigint[],
    delays_s integer[], qualifiers integer[], callers text[],
    fingerprints bytea[], canonical_fingerprints bytea[], encrypted_payloads bytea[],
    dead_letter_causes text[], restore_flags boolean[],
    source_cells integer[], source_request_ids text[], source_indexes integer[], source_counts integer[],
    source_origins text[], encrypted_paths bytea[], families bytea[],
    INOUT stored_message_ids bigint[] DEFAULT NULL, INOUT stored_callers text[] DEFAULT NULL,
    INOUT stored_fingerprints bytea[] DEFAULT NULL, INOUT stored_canonical_fingerprints bytea[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    now timestamptz := clonesafe.get_confirmed_time(gateway_time);
    inserted_ids bigint[];
    request_epochs bigint[];
    no_marker bigint[];
BEGIN
    -- A rotation waits for this lock. So resolve_expiring_messages sees the message, if the search below misses a commit.
    LOCK clonesafe.key_epochs IN ROW SHARE MODE;
    WITH inserted AS (
        INSERT INTO clonesafe.messages (
            function_name, request_id, conflict_id, message_id, qualifier, caller, fingerprint,
            canonical_fingerprint, encrypted_payload, first_due_at, due_at, state, dead_letter_cause, origin,
            is_after_restore, encrypted_path)
        SELECT name, id, conflict_id, message_id, qualifier, caller, fingerprint,
            canonical_fingerprint, payload, now + delay_s * interval '1 s',
            CASE WHEN conflict_id = 0 AND cause IS NULL THEN now + delay_s * interval '1 s' END,
            CASE WHEN conflict_id = 0 AND cause IS NULL THEN 'pending' ELSE 'dead' END,
            CASE conflict_id WHEN 0 THEN cause ELSE 'request_id_conflict' END,
            -- No request ID has a space.
            'call ' || encode(sha256(convert_to(
                caller || ' ' || coalesce(source_origin, source_id) || ' ' || name || ' ' || source_index, 'UTF8')), 'hex'),
            restore_flag, encrypted_path
        FROM unnest(function_names, request_ids, conflict_ids, message_ids, delays_s, qualifiers, callers,
            fingerprints, canonical_fingerprints, encrypted_payloads, dead_letter_causes, restore_flags,
            source_request_ids, source_indexes, source_origins, encrypted_paths
        ) AS item (name, id, conflict_id, message_id, delay_s, qualifier, caller,
            fingerprint, canonical_fingerprint, payload, cause, restore_flag, source_id, source_index, source_origin,
            encrypted_path)
        WHERE conflict_id = 0 OR (
            SELECT state FROM clonesafe.messages AS owner
            WHERE function_name = name AND request_id = id AND owner.conflict_id = 0
        ) IS DISTINCT FROM 'cancelled'
        ORDER BY name COLLATE "C", id COLLATE "C", conflict_id
        ON CONFLICT DO NOTHING RETURNING message_id
    )
    SELECT array_agg(message_id) INTO inserted_ids FROM inserted;

    -- The insert has waited for any commit that deleted an earlier copy, so this search finds that commit.
    request_epochs := clonesafe.find_request_epochs(function_names, request_ids, ARRAY(
        SELECT epoch FROM clonesafe.key_epochs
        WHERE epoch >= (SELECT least(first_epoch, max(epoch)) FROM clonesafe.key_epochs)), NULL, NULL);
    IF request_epochs IS NOT NULL THEN
        FOR index IN 1..cardinality(request_ids) LOOP
            CONTINUE WHEN request_epochs[index] IS NULL;
            DELETE FROM clonesafe.messages
            WHERE function_name = function_names[index] AND request_id = request_ids[index]
                AND conflict_id = 0 AND message_id = ANY (inserted_ids);
        END LOOP;
    END IF;

    SELECT array_agg(message_id), array_agg(caller),
        array_agg(fingerprint), array_agg(canonical_fingerprint)
    INTO stored_message_ids, stored_callers, stored_fingerprints, stored_canonical_fingerprints
    FROM unnest(function_names, request_ids, conflict_ids) AS item (name, id, conflict) LEFT JOIN LATERAL (
        SELECT * FROM clonesafe.messages
        WHERE function_name = name AND request_id = id AND conflict_id = conflict OFFSET 0
    ) AS stored ON true;
    IF 0 <= ANY (source_cells) THEN
        source_cells := ARRAY(
            SELECT CASE stored_id WHEN own_id THEN source_cell END
            FROM unnest(stored_message_ids, message_ids, source_cells) AS item (stored_id, own_id, source_cell));
        CALL clonesafe.record_receipts(
            no_marker, function_names, request_ids, message_ids, callers,
            source_cells, source_request_ids, source_indexes, source_counts, source_origins, encrypted_paths, families);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
