-- Fences, deduplicates and commits a batch. Arrays named entry_* have one element for each entry,
-- those named value_* one for each unique value, and the others one for each item. An item's values
-- are consecutive and distinct. No statement has a join, so the generic plans do not depend on
-- table or batch size. filter_* and match_* come from the node's key filter, and can be NULL.
--
-- outbox_* have one element for each staged message, and can be NULL. An element of outbox_rows is a JSON object
-- that the ledger node has built.
--
-- Outcomes: committed, duplicate, fenced, lease_expired, credential_expired, deadline_exceeded,
-- wrong_cell, invalid_entry, incomplete_index, repeated_value. For the last, the element of errors is the value's index.
CREATE OR REPLACE PROCEDURE clonesafe.commit_requests_v4(
    INOUT marker bigint[], host_ids text[], slot_indexes integer[], generations bigint[],
    credential_expiries_ms bigint[], deadlines_ms bigint[], function_names text[],
    request_ids text[], version_ids bigint[], cold_starts boolean[], declared_counts integer[],
    fingerprints bytea[], encrypted_responses bytea[],
    entry_items integer[], entry_indexes integer[], entry_texts text[],
    attempt_ids bigint[], canonical_fingerprints bytea[], value_items integer[], value_hashes uuid[],
    callers text[],
    filter_first_epoch bigint, filter_content_id uuid, match_keys integer[], match_epochs bigint[],
    takeover_epochs bigint[], takeover_sequences bigint[], outbox_items integer[], outbox_rows text[],
    INOUT outcomes text[] DEFAULT NULL, INOUT errors text[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    item_count integer := cardinality(host_ids);
    item integer;
    entries jsonb[];
    closed_epochs bigint[];
    open_epoch bigint;
    request_epochs bigint[];
    value_ticks integer[];
    commit_time timestamptz;
    commit_tick integer;
    expired_host_ids text[];
    has_cells boolean;
    own_cell integer;
    request_cells integer[];
    feed_names text[];
    cancelled_items integer[];
    now_ms bigint;
    rejection text;
    inserted_outcomes text[];
    repeated_indexes integer[];
    value_index integer;
BEGIN
    SELECT * INTO entries, errors
    FROM clonesafe.parse_entries(entry_texts, entry_items, entry_indexes, item_count);

    outcomes := clonesafe.check_fences(
        host_ids, slot_indexes, generations, version_ids, takeover_epochs, takeover_sequences, errors);

    IF cardinality(value_hashes) > 0 THEN
        IF EXISTS (SELECT FROM clonesafe.backfill_position) OR EXISTS (SELECT FROM clonesafe.backfill_queue) THEN
            FOREACH item IN ARRAY value_items LOOP
                outcomes[item] := replace(outcomes[item], 'duplicate', 'incomplete_index');
            END LOOP;
        END IF;
    END IF;

    -- A rotation waits for this lock. So the statements below see every key of the closed epochs, and
    -- concurrent commits meet in the primary keys of the open one.
    LOCK clonesafe.key_epochs IN ROW SHARE MODE;
    closed_epochs := clonesafe.list_unfiltered_epochs(filter_first_epoch, filter_content_id);
    open_epoch := closed_epochs[cardinality(closed_epochs)];
    closed_epochs := trim_array(closed_epochs, 1);
    IF closed_epochs || match_epochs <> '{}' THEN
        request_epochs :=
            clonesafe.find_request_epochs(function_names, request_ids, closed_epochs, match_keys, match_epochs);
        value_ticks := clonesafe.find_value_ticks(value_hashes, closed_epochs, match_keys, match_epochs, item_count);
    END IF;

    commit_time := clock_timestamp();
    commit_tick := clonesafe.get_retention_tick();
    FOR item IN
        INSERT INTO clonesafe.epoch_requests
        SELECT open_epoch, commit_time, generations[index], version_ids[index], deadlines_ms[index], index,
            declared_counts[index], cold_starts[index], function_names[index], request_ids[index],
            fingerprints[index], encrypted_responses[index], commit_tick, host_ids[index],
            canonical_fingerprints[index], attempt_ids[index], callers[index]
        FROM (
            SELECT index FROM generate_series(1, item_count) AS index
            WHERE outcomes[index] = 'duplicate' AND request_epochs[index] IS NULL
            ORDER BY function_names[index] COLLATE "C", request_ids[index] COLLATE "C",
                deadlines_ms[index] DESC OFFSET 0
        ) AS in_lock_order
        ON CONFLICT DO NOTHING RETURNING batch_index
    LOOP
        outcomes[item] := 'committed';
    END LOOP;

    -- After the request keys, or a resent commit would collide with its own values.
    IF cardinality(value_items) > 0 THEN
        inserted_outcomes := outcomes;
        repeated_indexes := clonesafe.insert_unique_values(
            outcomes, value_items, value_hashes, value_ticks, open_epoch, commit_tick);
    END IF;

    IF clonesafe.get_min_message_id() <= ANY (attempt_ids) THEN
        cancelled_items := clonesafe.lock_messages(outcomes, function_names, request_ids, attempt_ids);
        FOREACH item IN ARRAY cancelled_items LOOP
            errors[item] := 'the message is no longer pending';
        END LOOP;
    END IF;

    -- The clock is read after the last lock wait, while this transaction holds the request keys.
    -- Another copy of a rejected item has therefore either committed already or will be rejected
    -- too, unless the clock steps back.
    SELECT ARRAY(
        SELECT host_id FROM clonesafe.hosts
        WHERE host_id = ANY (host_ids) AND expires_at <= clock_timestamp()
    ), EXISTS (SELECT FROM clonesafe.cell), ARRAY(SELECT function_name FROM clonesafe.feeds)
    INTO expired_host_ids, has_cells, feed_names;
    IF has_cells THEN
        own_cell := coalesce((SELECT cell_index FROM clonesafe.current_cell), -1);
        request_cells := clonesafe.find_request_cells(function_names, request_ids);
    END IF;
    now_ms := clonesafe.get_unix_time_us() / 1000;
    FOR index IN 1..item_count LOOP
        rejection := CASE
            WHEN outcomes[index] IN ('invalid_entry', 'fenced') THEN NULL
            WHEN host_ids[index] = ANY (expired_host_ids) THEN 'lease_expired'
            WHEN credential_expiries_ms[index] <= now_ms THEN 'credential_expired'
            WHEN deadlines_ms[index] <= now_ms THEN 'deadline_exceeded'
            WHEN request_cells[index] <> own_cell THEN 'wrong_cell'
            WHEN index = ANY (cancelled_items) THEN 'invalid_entry' END;
        CONTINUE WHEN rejection IS NULL;
        IF outcomes[index] = 'committed' THEN
            DELETE FROM clonesafe.epoch_requests
            WHERE epoch = open_epoch AND function_name = function_names[index] AND request_id = request_ids[index];
        END IF;
        outcomes[index] := rejection;
    END LOOP;

    IF cardinality(repeated_indexes) > 0 OR outcomes <> inserted_outcomes THEN
        FOR item, rejection, value_index IN
            SELECT * FROM clonesafe.release_unique_values(
                inserted_outcomes, outcomes, value_items, value_hashes, repeated_indexes, value_ticks, open_epoch)
        LOOP
            DELETE FROM clonesafe.epoch_requests
            WHERE epoch = open_epoch AND function_name = function_names[item] AND request_id = request_ids[item];
            outcomes[item] := rejection;
            errors[item] := value_index;
        END LOOP;
    END IF;

    INSERT INTO clonesafe.open_entries
    SELECT function_names[entry_item], request_ids[entry_item], entry_indexes[index],
        generations[entry_item], entries[index], commit_time, commit_tick
    FROM unnest(entry_items) WITH ORDINALITY AS entry (entry_item, index)
    WHERE outcomes[entry_item] = 'committed';
    IF cardinality(outbox_items) > 0 THEN
        INSERT INTO clonesafe.outbox (
            staged_at, message_id, delay_s, kind, function_name, request_id, caller, encrypted_payload,
            source_request_id, source_origin, source_index, source_count, is_after_restore,
            encrypted_source_path, encrypted_step)
        SELECT commit_time, message_id, delay_s, kind, function_name, request_id, caller, encrypted_payload,
            request_ids[outbox_item], parent.origin,
            CASE kind WHEN 'call' THEN coalesce(source_index, row_number() OVER (siblings ORDER BY ordinal) - 1) END,
            CASE kind WHEN 'call' THEN count(*) OVER siblings END, parent.is_after_restore,
            parent.encrypted_path, encrypted_step
        FROM unnest(outbox_items, outbox_rows) WITH ORDINALITY AS element (outbox_item, columns, ordinal)
            LEFT JOIN LATERAL (
                SELECT origin, is_after_restore, encrypted_path FROM clonesafe.messages AS delivered
                WHERE attempt_ids[outbox_item] >= clonesafe.get_min_message_id()
                    AND delivered.function_name = function_names[outbox_item]
                    AND delivered.request_id = request_ids[outbox_item] AND conflict_id = 0 OFFSET 0
            ) AS parent ON true,
            jsonb_populate_record(NULL::clonesafe.outbox, columns::jsonb) AS staged
        WHERE outcomes[outbox_item] = 'committed'
        WINDOW siblings AS (PARTITION BY outbox_item, kind, function_name) ORDER BY ordinal;
    END IF;
    IF cancelled_items IS NOT NULL THEN
        CALL clonesafe.delete_delivered_messages(outcomes, function_names, request_ids, attempt_ids);
    END IF;
    IF feed_names && function_names THEN
        CALL clonesafe.append_feed_batches(feed_names, outcomes, function_names, request_ids, generations,
            entry_items, entry_indexes, entry_texts, commit_time, commit_tick);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
