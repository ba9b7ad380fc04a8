-- The index of the committed values of unique_fields. In the lock order, they follow request keys.

-- One row for each committed value of a function's unique_fields.
CREATE TABLE clonesafe.unique_values (
    -- A keyed hash of the function name, the pointer and the value. uuid is the only 128-bit type.
    hash uuid PRIMARY KEY,
    retention_tick integer NOT NULL
) WITH (
    -- A vacuum writes nearly every page of the index, however few of the rows are dead.
    autovacuum_vacuum_insert_threshold = -1, autovacuum_vacuum_scale_factor = 0.2,
    autovacuum_freeze_min_age = 0, autovacuum_vacuum_cost_limit = 200, vacuum_truncate = false);
ALTER TABLE clonesafe.unique_values ALTER hash SET STATISTICS 0;

-- Stores the values of the items whose outcome is 'committed'. Returns the positions, from 1, of
-- those that were already stored or that an earlier item of the batch has.
CREATE FUNCTION clonesafe.insert_unique_values(
    outcomes text[], value_items integer[], value_hashes uuid[], tick integer
) RETURNS integer[] LANGUAGE plpgsql AS $$
DECLARE
    inserted_hashes uuid[];
    repeated_indexes integer[];
BEGIN
    WITH inserted AS (
        INSERT INTO clonesafe.unique_values
        SELECT hash, tick FROM unnest(value_items, value_hashes) AS value (item, hash)
        WHERE outcomes[item] = 'committed' ORDER BY hash
        ON CONFLICT DO NOTHING RETURNING hash)
    SELECT array_agg(hash) INTO inserted_hashes FROM inserted;
    IF cardinality(inserted_hashes) = cardinality(value_hashes) THEN
        RETURN '{}';
    END IF;
    repeated_indexes := ARRAY(
        SELECT index FROM (
            SELECT index, hash, min(index) OVER (PARTITION BY hash) AS first_index
            FROM unnest(value_items, value_hashes) WITH ORDINALITY AS value (item, hash, index)
            WHERE outcomes[item] = 'committed'
        ) AS candidates
        WHERE index <> first_index OR hash NOT IN (SELECT unnest(inserted_hashes)));
    -- A rejection is final, so its value must not expire while a copy of the item is in flight.
    UPDATE clonesafe.unique_values SET retention_tick = tick WHERE hash = ANY (ARRAY(
        SELECT hash FROM clonesafe.unique_values
        WHERE hash = ANY (ARRAY(SELECT value_hashes[index] FROM unnest(repeated_indexes) AS index))
            AND retention_tick < tick - (SELECT period_s / 2 FROM clonesafe.retention)
        ORDER BY hash FOR NO KEY UPDATE));
    RETURN repeated_indexes;
END $$;

-- Deletes what insert_unique_values stored for the items that repeat a value, and for those that
-- were rejected afterwards. Returns the former, each with the index of a value among its own.
--
-- The outcome is 'duplicate' if the value was held only by an item that is itself rejected.
CREATE FUNCTION clonesafe.release_unique_values(
    inserted_outcomes text[], outcomes text[], value_items integer[], value_hashes uuid[],
    repeated_indexes integer[]
) RETURNS TABLE (rejected_item integer, outcome text, value_index integer) LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM clonesafe.unique_values WHERE hash = ANY (ARRAY(
        SELECT hash FROM unnest(value_items, value_hashes) WITH ORDINALITY AS value (item, hash, index)
        WHERE inserted_outcomes[item] = 'committed'
            AND index NOT IN (SELECT unnest(repeated_indexes))
            AND (outcomes[item] <> 'committed' OR item IN (
                SELECT value_items[repeated_index] FROM unnest(repeated_indexes) AS repeated_index))));
    RETURN QUERY
        SELECT DISTINCT ON (1) value_items[index],
            coalesce((
                SELECT 'repeated_value' FROM clonesafe.unique_values WHERE hash = value_hashes[index]
            ), 'duplicate'),
            index - array_position(value_items, value_items[index])
        FROM unnest(repeated_indexes) AS index WHERE outcomes[value_items[index]] = 'committed'
        ORDER BY 1, 2 DESC, 3;
END $$;

-- An index on retention_tick would cost each commit as much again, so expiry sweeps the table. This
-- is its next page. As with the retention clock, a row would grow a version chain.
CREATE SEQUENCE clonesafe.unique_values_sweep MINVALUE 0;

-- Deletes the expired values in the next 16 pages. call_index counts the calls of this tick, and
-- has_more tells whether it needs another for a sweep to take a quarter of the retention period.
CREATE PROCEDURE clonesafe.expire_unique_values(
    call_index integer, INOUT has_more boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    page_count bigint :=
        pg_relation_size('clonesafe.unique_values') / current_setting('block_size')::integer;
    first_page bigint := (SELECT last_value FROM clonesafe.unique_values_sweep);
    tick integer := clonesafe.get_retention_tick();
    state clonesafe.retention;
    last_due_tick integer;
BEGIN
    has_more := false;
    IF page_count = 0 THEN
        RETURN;
    END IF;
    -- A lost deletion is repeated by the next sweep.
    SET LOCAL synchronous_commit = off;
    -- The lock orders the deletion with set_retention_period.
    SELECT * INTO state FROM clonesafe.retention FOR SHARE;
    -- A value outlasts its request, so that the audit finds no repeat that the commit accepted.
    last_due_tick := least(tick - state.period_s - 10, (
        SELECT min(retention_tick) - 1 FROM clonesafe.requests
        WHERE retention_tick >= state.expired_tick));
    DELETE FROM clonesafe.unique_values WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM clonesafe.unique_values
        WHERE ctid >= format('(%s,0)', first_page)::tid AND ctid < format('(%s,0)', first_page + 16)::tid
            AND retention_tick <= last_due_tick
        FOR UPDATE SKIP LOCKED));
    PERFORM setval('clonesafe.unique_values_sweep',
        CASE WHEN first_page + 16 < page_count THEN first_page + 16 ELSE 0 END);
    has_more := 16 * (call_index + 1::bigint) * (state.period_s / 4) < page_count;
    COMMIT;
END $$;

-- The backfill indexes the values of requests that passed through a node of release 0.1.0, whose
-- responses only a ledger node can decrypt. These requests are next. A row can outlive its request.
CREATE TABLE clonesafe.backfill_queue (
    committed_at timestamptz,
    function_name text COLLATE "C",
    request_id text COLLATE "C",
    PRIMARY KEY (committed_at, function_name, request_id)
) WITH (vacuum_truncate = false);

-- At most one row. The requests up to this position precede the migration and are not yet queued.
CREATE TABLE clonesafe.backfill_position (
    last_tick integer NOT NULL,
    last_time timestamptz NOT NULL
);

-- Queues about max_rows requests from backfill_position backwards, if any remain.
CREATE PROCEDURE clonesafe.refill_backfill_queue(max_rows integer) LANGUAGE plpgsql AS $$
DECLARE
    bound clonesafe.backfill_position;
BEGIN
    SELECT * INTO bound FROM clonesafe.backfill_position FOR UPDATE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    SET LOCAL synchronous_commit = off;
    WITH page AS (
        SELECT retention_tick, committed_at, function_name, request_id FROM clonesafe.requests
        WHERE (retention_tick, committed_at) <= (bound.last_tick, bound.last_time)
        ORDER BY 1 DESC, 2 DESC FETCH FIRST max_rows ROWS WITH TIES
    ), queued AS (
        INSERT INTO clonesafe.backfill_queue
        SELECT committed_at, function_name, request_id FROM page ON CONFLICT DO NOTHING
    )
    SELECT retention_tick, committed_at - interval '1 us' INTO bound FROM page ORDER BY 1, 2 LIMIT 1;
    IF FOUND THEN
        UPDATE clonesafe.backfill_position SET last_tick = bound.last_tick, last_time = bound.last_time;
    ELSE
        DELETE FROM clonesafe.backfill_position;
    END IF;
    COMMIT;
END $$;

-- Returns queued requests up to until_time: at most max_rows, and none after the first max_bytes.
-- Only the queue's columns are set for one that no longer exists.
CREATE FUNCTION clonesafe.list_backfill_requests(
    until_time timestamptz, max_rows integer, max_bytes bigint
) RETURNS TABLE (
    committed_at timestamptz, function_name text, request_id text, version_id bigint,
    retention_tick integer, encrypted_response bytea
) LANGUAGE sql STABLE AS $$
    SELECT committed_at, function_name, request_id, version_id, retention_tick, encrypted_response
    FROM (
        SELECT *, sum(octet_length(encrypted_response)) OVER (
            ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS preceding_bytes
        FROM (
            SELECT * FROM clonesafe.backfill_queue WHERE committed_at <= until_time
            ORDER BY 1 DESC LIMIT max_rows
        ) AS queued
        LEFT JOIN LATERAL (
            SELECT version_id, retention_tick, encrypted_response FROM clonesafe.requests
            WHERE function_name = queued.function_name AND request_id = queued.request_id OFFSET 0
        ) AS request ON true
    ) AS measured WHERE coalesce(preceding_bytes, 0) < max_bytes;
$$;

-- Stores the values of queued requests and removes those from the queue. Like a commit, it inserts
-- all values in key order before it updates any, so the two cannot deadlock.
CREATE PROCEDURE clonesafe.backfill_unique_values(
    INOUT marker bigint[], commit_times timestamptz[], function_names text[], request_ids text[],
    value_hashes uuid[], value_ticks integer[]
) LANGUAGE plpgsql AS $$
DECLARE
    stored record;
BEGIN
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.backfill_queue'), 0);
    FOR index IN 1..cardinality(request_ids) LOOP
        DELETE FROM clonesafe.backfill_queue WHERE committed_at = commit_times[index]
            AND function_name = function_names[index] AND request_id = request_ids[index];
    END LOOP;
    FOR stored IN
        WITH value AS (SELECT * FROM unnest(value_hashes, value_ticks) AS value (hash, tick)),
        inserted AS (
            INSERT INTO clonesafe.unique_values SELECT * FROM value ORDER BY hash, tick DESC
            ON CONFLICT DO NOTHING RETURNING hash)
        SELECT hash, max(tick) AS tick FROM value
        WHERE hash NOT IN (SELECT hash FROM inserted) GROUP BY hash ORDER BY hash
    LOOP
        UPDATE clonesafe.unique_values SET retention_tick = stored.tick
        WHERE hash = stored.hash AND retention_tick < stored.tick;
    END LOOP;
    CALL clonesafe.commit_with_marker(marker);
END $$;

CREATE FUNCTION clonesafe.queue_for_backfill() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.backfill_queue
    VALUES (NEW.committed_at, NEW.function_name, NEW.request_id) ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;
