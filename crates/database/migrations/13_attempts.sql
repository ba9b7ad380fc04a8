-- Stores the attempt, the canonical fingerprint and the unique values of each request. Nodes of
-- release 0.1.0 call the procedures without the suffix _v2.

-- Fences, deduplicates and commits a batch. Arrays named entry_* have one element for each entry,
-- those named value_* one for each unique value, and the others one for each item. An item's values
-- are consecutive and distinct. No statement has a join, so the generic plans do not depend on
-- table or batch size.
--
-- Outcomes: committed, duplicate, fenced, lease_expired, credential_expired, deadline_exceeded,
-- invalid_entry, repeated_value. For the last, the element of errors is the value's index.
CREATE PROCEDURE clonesafe.commit_requests_v2(
    INOUT marker bigint[], host_ids text[], slot_indexes integer[], generations bigint[],
    credential_expiries_ms bigint[], deadlines_ms bigint[], function_names text[],
    request_ids text[], version_ids bigint[], cold_starts boolean[], declared_counts integer[],
    fingerprints bytea[], encrypted_responses bytea[],
    entry_items integer[], entry_indexes integer[], entry_texts text[],
    attempt_ids bigint[], canonical_fingerprints bytea[], value_items integer[], value_hashes uuid[],
    INOUT outcomes text[] DEFAULT NULL, INOUT errors text[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    item_count integer := cardinality(host_ids);
    item integer;
    entries jsonb[];
    commit_time timestamptz;
    commit_tick integer;
    expired_host_ids text[];
    now_ms bigint;
    rejection text;
    inserted_outcomes text[];
    repeated_indexes integer[];
    value_index integer;
BEGIN
    SELECT * INTO entries, errors
    FROM clonesafe.parse_entries(entry_texts, entry_items, entry_indexes, item_count);

    -- The fence. A takeover that started earlier makes this statement wait and then read the new
    -- generation. One that starts later waits until this transaction is replicated.
    outcomes := ARRAY(
        SELECT outcome FROM (
            SELECT index, CASE
                WHEN errors[index] IS NOT NULL THEN 'invalid_entry'
                WHEN (
                    SELECT true FROM clonesafe.slots
                    WHERE host_id = host_ids[index] AND slot_index = slot_indexes[index]
                        AND generation = generations[index] AND version_id = version_ids[index]
                    FOR SHARE
                ) THEN 'duplicate'
                ELSE 'fenced' END AS outcome
            FROM (
                SELECT index FROM generate_series(1, item_count) AS index
                ORDER BY host_ids[index] COLLATE "C", slot_indexes[index] OFFSET 0
            ) AS in_lock_order OFFSET 0
        ) AS locked ORDER BY index);

    commit_time := clock_timestamp();
    commit_tick := clonesafe.get_retention_tick();
    FOR item IN
        INSERT INTO clonesafe.requests
        SELECT commit_time, generations[index], version_ids[index], deadlines_ms[index], index,
            declared_counts[index], cold_starts[index], function_names[index], request_ids[index],
            fingerprints[index], encrypted_responses[index], commit_tick, host_ids[index],
            canonical_fingerprints[index], attempt_ids[index]
        FROM (
            SELECT index FROM generate_series(1, item_count) AS index
            WHERE outcomes[index] = 'duplicate'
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
        repeated_indexes :=
            clonesafe.insert_unique_values(outcomes, value_items, value_hashes, commit_tick);
    END IF;

    -- The clock is read after the last lock wait, while this transaction holds the request keys.
    -- Another copy of a rejected item has therefore either committed already or will be rejected
    -- too, unless the clock steps back.
    expired_host_ids := ARRAY(
        SELECT host_id FROM clonesafe.hosts
        WHERE host_id = ANY (host_ids) AND expires_at <= clock_timestamp());
    now_ms := clonesafe.get_unix_time_us() / 1000;
    FOR index IN 1..item_count LOOP
        rejection := CASE
            WHEN outcomes[index] IN ('invalid_entry', 'fenced') THEN NULL
            WHEN host_ids[index] = ANY (expired_host_ids) THEN 'lease_expired'
            WHEN credential_expiries_ms[index] <= now_ms THEN 'credential_expired'
            WHEN deadlines_ms[index] <= now_ms THEN 'deadline_exceeded' END;
        CONTINUE WHEN rejection IS NULL;
        IF outcomes[index] = 'committed' THEN
            DELETE FROM clonesafe.requests
            WHERE function_name = function_names[index] AND request_id = request_ids[index];
        END IF;
        outcomes[index] := rejection;
    END LOOP;

    IF cardinality(repeated_indexes) > 0 OR outcomes <> inserted_outcomes THEN
        FOR item, rejection, value_index IN
            SELECT * FROM clonesafe.release_unique_values(
                inserted_outcomes, outcomes, value_items, value_hashes, repeated_indexes)
        LOOP
            DELETE FROM clonesafe.requests
            WHERE function_name = function_names[item] AND request_id = request_ids[item];
            outcomes[item] := rejection;
            errors[item] := value_index;
        END LOOP;
    END IF;

    INSERT INTO clonesafe.ledger_entries
    SELECT function_names[entry_item], request_ids[entry_item], entry_indexes[index],
        generations[entry_item], entries[index], commit_time, commit_tick
    FROM unnest(entry_items) WITH ORDINALITY AS entry (entry_item, index)
    WHERE outcomes[entry_item] = 'committed';
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- The parameters that commit_requests_v2 adds, for a function's transaction. No row is ever
-- committed. Adding them to commit_guards would wait for every open transaction of a function.
CREATE UNLOGGED TABLE clonesafe.authorized_requests (
    transaction_id xid8 PRIMARY KEY,
    attempt_ids bigint[], canonical_fingerprints bytea[], value_items integer[], value_hashes uuid[]
) WITH (vacuum_truncate = off);

-- authorize_commit checks the secret, and its error rolls back the insert.
CREATE FUNCTION clonesafe_api.authorize_request(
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

-- Called by guard_commit, and by ledger nodes of release 0.1.0, whose commits get the attempt ID 0.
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
    CALL clonesafe.commit_requests_v2(
        marker, host_ids, slot_indexes, generations, credential_expiries_ms, deadlines_ms,
        function_names, request_ids, version_ids, cold_starts, declared_counts, fingerprints,
        encrypted_responses, entry_items, entry_indexes, entry_texts,
        coalesce(added.attempt_ids, array_fill(0::bigint, ARRAY[cardinality(host_ids)])),
        coalesce(added.canonical_fingerprints, array_fill(''::bytea, ARRAY[cardinality(host_ids)])),
        added.value_items, added.value_hashes, outcomes, errors);
END $$;

-- Returns the committed requests; items holds their positions in the input, from 1. A response
-- of more than max_bytes is NULL.
--
-- The marker proves that a result is replicated, and that an empty result does not come from a
-- deposed primary. Without synchronous standbys, it would prove nothing about an empty result.
CREATE PROCEDURE clonesafe.lookup_requests_v2(
    INOUT marker bigint[], function_names text[], request_ids text[], max_bytes bigint,
    INOUT items integer[] DEFAULT NULL, INOUT generations bigint[] DEFAULT NULL,
    INOUT version_ids bigint[] DEFAULT NULL, INOUT deadlines_ms bigint[] DEFAULT NULL,
    INOUT cold_starts boolean[] DEFAULT NULL, INOUT attempt_ids bigint[] DEFAULT NULL,
    INOUT fingerprints bytea[] DEFAULT NULL, INOUT canonical_fingerprints bytea[] DEFAULT NULL,
    INOUT encrypted_responses bytea[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    SELECT array_agg(index), array_agg(generation), array_agg(version_id),
        array_agg(deadline_unix_ms), array_agg(is_cold_start), array_agg(attempt_id),
        array_agg(fingerprint), array_agg(canonical_fingerprint),
        array_agg(CASE WHEN octet_length(encrypted_response) <= max_bytes THEN encrypted_response END)
    INTO items, generations, version_ids, deadlines_ms, cold_starts, attempt_ids, fingerprints,
        canonical_fingerprints, encrypted_responses
    FROM generate_subscripts(request_ids, 1) AS index, LATERAL (
        SELECT * FROM clonesafe.requests
        WHERE function_name = function_names[index] AND request_id = request_ids[index] OFFSET 0
    ) AS request;
    IF items IS NULL AND current_setting('synchronous_standby_names') = '' THEN
        marker := NULL;
    ELSE
        CALL clonesafe.commit_with_marker(marker);
    END IF;
END $$;

-- Deletes the oldest expired requests: at most max_rows, and none after the first max_bytes.
--
-- A request is kept for at least min_period_s, the longest duration of an attempt. Until then, an
-- execution whose lookup preceded the commit can still send a commit of its own.
CREATE PROCEDURE clonesafe.expire_requests_v2(
    INOUT marker bigint[], max_rows integer, max_bytes bigint, min_period_s integer,
    INOUT deleted_count integer DEFAULT 0
) LANGUAGE plpgsql AS $$
DECLARE
    state clonesafe.retention;
    last_due_tick integer;
    row_ids tid[];
    highest_tick integer;
BEGIN
    -- Orders this call with set_retention_period. Ticks and commits never wait for this lock.
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.retention'), 0);
    SELECT * INTO state FROM clonesafe.retention;
    -- The extra ticks cover the rest of a request's own tick, and the time to its acknowledgement.
    last_due_tick := clonesafe.get_retention_tick() - greatest(state.period_s, min_period_s) - 10;
    SELECT array_agg(ctid), max(retention_tick) INTO row_ids, highest_tick
    FROM (
        SELECT *, sum(byte_count) OVER (ROWS UNBOUNDED PRECEDING) - byte_count AS preceding_bytes
        FROM (
            SELECT ctid, retention_tick, octet_length(encrypted_response) AS byte_count
            FROM clonesafe.requests
            -- The lower bound skips the index entries that wait for vacuum.
            WHERE retention_tick >= state.expired_tick AND retention_tick <= last_due_tick
            ORDER BY retention_tick, committed_at LIMIT max_rows
        ) AS candidates
    ) AS measured WHERE preceding_bytes < max_bytes;
    IF row_ids IS NULL THEN
        marker := NULL;
        COMMIT;
        RETURN;
    END IF;
    DELETE FROM clonesafe.requests WHERE ctid = ANY (row_ids);
    GET DIAGNOSTICS deleted_count = ROW_COUNT;
    UPDATE clonesafe.retention SET expired_tick = highest_tick WHERE expired_tick < highest_tick;
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- Commits queue behind a request for an exclusive lock. So the first lock waits for vacuum without
-- blocking them, and the second one gives way while a long reader, such as a backup, has the table.
LOCK clonesafe.requests IN SHARE UPDATE EXCLUSIVE MODE;
DO $$
BEGIN
    LOOP
        BEGIN
            SET LOCAL lock_timeout = '200ms';
            LOCK clonesafe.requests;
            ALTER TABLE clonesafe.requests
                -- Like fingerprint, for the payload's canonical JSON. Empty if it has none.
                ADD canonical_fingerprint bytea NOT NULL DEFAULT '',
                -- The attempt whose execution committed, or 0 if that is unknown.
                ADD attempt_id bigint NOT NULL DEFAULT 0,
                ALTER canonical_fingerprint SET STATISTICS 0;
            SET LOCAL lock_timeout = 0;
            RETURN;
        EXCEPTION WHEN lock_not_available THEN
            PERFORM pg_sleep(1);
        END;
    END LOOP;
END $$;

-- The table is locked, so each request either precedes this position or fires the trigger.
INSERT INTO clonesafe.backfill_position
SELECT retention_tick, committed_at FROM clonesafe.requests ORDER BY 1 DESC, 2 DESC LIMIT 1;
CREATE TRIGGER queue_for_backfill AFTER INSERT ON clonesafe.requests
FOR EACH ROW WHEN (NEW.attempt_id = 0) EXECUTE FUNCTION clonesafe.queue_for_backfill();
