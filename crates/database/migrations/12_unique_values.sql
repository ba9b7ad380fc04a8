-- Adds the index of unique values, and the attempt and the canonical fingerprint of each request.
--
-- commit_batch, lookup_batch and authorize_request replace commit_requests, lookup_requests and
-- authorize_commit, which only nodes of the previous release call.
--
-- In the lock order, unique values follow request keys.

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

-- Stores the values of the items whose outcome is 'committed', and returns the items that it
-- rejects. Nothing of those is stored. An item's values are consecutive and distinct, and
-- value_index counts them from 0.
--
-- The outcome is 'duplicate' if the value was held only by an item that is itself rejected.
CREATE FUNCTION clonesafe.insert_unique_values(
    outcomes text[], value_items integer[], value_hashes uuid[], tick integer
) RETURNS TABLE (rejected_item integer, outcome text, value_index integer) LANGUAGE plpgsql AS $$
DECLARE
    inserted_hashes uuid[];
    lost_indexes integer[];
BEGIN
    -- A plain insert searches the index once, and one with ON CONFLICT twice.
    BEGIN
        INSERT INTO clonesafe.unique_values
        SELECT hash, tick FROM unnest(value_items, value_hashes) AS value (item, hash)
        WHERE outcomes[item] = 'committed' ORDER BY hash;
        RETURN;
    EXCEPTION WHEN unique_violation THEN
    END;

    WITH inserted AS (
        INSERT INTO clonesafe.unique_values
        SELECT hash, tick FROM unnest(value_items, value_hashes) AS value (item, hash)
        WHERE outcomes[item] = 'committed' ORDER BY hash
        ON CONFLICT DO NOTHING RETURNING hash)
    SELECT array_agg(hash) INTO inserted_hashes FROM inserted;
    -- Within the batch, the first item gets a value.
    lost_indexes := ARRAY(
        SELECT index FROM (
            SELECT index, hash, min(index) OVER (PARTITION BY hash) AS first_index
            FROM unnest(value_items, value_hashes) WITH ORDINALITY AS value (item, hash, index)
            WHERE outcomes[item] = 'committed'
        ) AS candidates
        WHERE index <> first_index OR hash NOT IN (SELECT unnest(inserted_hashes)));
    DELETE FROM clonesafe.unique_values WHERE hash = ANY (ARRAY(
        SELECT value_hashes[index] FROM generate_subscripts(value_items, 1) AS index
        WHERE index NOT IN (SELECT unnest(lost_indexes)) AND value_items[index] = ANY (ARRAY(
            SELECT DISTINCT value_items[lost_index] FROM unnest(lost_indexes) AS lost_index))));

    -- A rejection is final, so its value must not expire while a copy of the item is in flight.
    UPDATE clonesafe.unique_values SET retention_tick = tick WHERE hash = ANY (ARRAY(
        SELECT hash FROM clonesafe.unique_values
        WHERE hash = ANY (ARRAY(SELECT value_hashes[index] FROM unnest(lost_indexes) AS index))
            AND retention_tick < tick - (SELECT period_s / 2 FROM clonesafe.retention)
        ORDER BY hash FOR NO KEY UPDATE));
    RETURN QUERY
        SELECT DISTINCT ON (1) value_items[index],
            coalesce((
                SELECT 'repeated_value' FROM clonesafe.unique_values WHERE hash = value_hashes[index]
            ), 'duplicate'),
            index - array_position(value_items, value_items[index])
        FROM unnest(lost_indexes) AS index ORDER BY 1, 2 DESC, 3;
END $$;

-- Fences, deduplicates and commits a batch. Arrays named entry_* have one element for each entry,
-- those named value_* one for each unique value, and the others one for each item. No statement has
-- a join, so the generic plans do not depend on table or batch size.
--
-- An element of takeover_epochs is the epoch of a deferred grant whose takeover may not be durable
-- yet, and otherwise 0. Later migrations define takeovers and insert_ledger_entries.
--
-- Outcomes: committed, duplicate, fenced, lease_expired, credential_expired, deadline_exceeded,
-- invalid_entry, repeated_value. For the last, the element of errors is the value's index.
CREATE PROCEDURE clonesafe.commit_batch(
    INOUT marker bigint[], host_ids text[], slot_indexes integer[], generations bigint[],
    credential_expiries_ms bigint[], deadlines_ms bigint[], function_names text[],
    request_ids text[], version_ids bigint[], cold_starts boolean[], declared_counts integer[],
    attempt_ids bigint[], fingerprints bytea[], canonical_fingerprints bytea[],
    encrypted_responses bytea[], entry_items integer[], entry_indexes integer[], entry_texts text[],
    value_items integer[], value_hashes uuid[],
    takeover_epochs bigint[], INOUT outcomes text[] DEFAULT NULL, INOUT errors text[] DEFAULT NULL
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
    value_index integer;
BEGIN
    SELECT * INTO entries, errors
    FROM clonesafe.parse_entries(entry_texts, entry_items, entry_indexes, item_count);

    IF 0 < ANY (takeover_epochs) THEN
        PERFORM clonesafe.lock_hosts_for_takeovers(host_ids, takeover_epochs);
    END IF;
    -- The fence. A takeover that started earlier makes this statement wait and then read the new
    -- generation. One that starts later waits until this transaction is replicated. Within a
    -- slot, the newest generation goes first, so that its takeover fences the batch's other items.
    outcomes := ARRAY(
        SELECT outcome FROM (
            SELECT index, CASE
                WHEN errors[index] IS NOT NULL THEN 'invalid_entry'
                WHEN takeover_epochs[index] > 0 THEN coalesce(clonesafe.take_over_slot(
                    host_ids[index], slot_indexes[index], takeover_epochs[index],
                    generations[index], version_ids[index]), 'duplicate')
                WHEN (
                    SELECT true FROM clonesafe.slots
                    WHERE host_id = host_ids[index] AND slot_index = slot_indexes[index]
                        AND generation = generations[index] AND version_id = version_ids[index]
                    FOR SHARE
                ) THEN 'duplicate'
                ELSE 'fenced' END AS outcome
            FROM (
                SELECT index FROM generate_series(1, item_count) AS index
                ORDER BY host_ids[index] COLLATE "C", slot_indexes[index], generations[index] DESC
                OFFSET 0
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

    -- After the request keys, or a resent commit would collide with its own values.
    IF cardinality(value_items) > 0 THEN
        FOR item, rejection, value_index IN
            SELECT * FROM clonesafe.insert_unique_values(
                outcomes, value_items, value_hashes, commit_tick)
        LOOP
            DELETE FROM clonesafe.requests
            WHERE function_name = function_names[item] AND request_id = request_ids[item];
            outcomes[item] := rejection;
            errors[item] := value_index;
        END LOOP;
    END IF;

    IF cardinality(entries) > 0 THEN
        PERFORM clonesafe.insert_ledger_entries(commit_time, commit_tick, outcomes, function_names,
            request_ids, generations, declared_counts, entry_items, entry_indexes, entries);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- Returns the committed requests; items holds their positions in the input, from 1. A response
-- of more than max_bytes is NULL. If there is a result, the call waits for its replication.
CREATE PROCEDURE clonesafe.lookup_batch(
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
    IF items IS NULL THEN
        marker := NULL;
    ELSE
        CALL clonesafe.commit_with_marker(marker);
    END IF;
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
    period_s integer;
BEGIN
    has_more := false;
    IF page_count = 0 THEN
        RETURN;
    END IF;
    -- A lost deletion is repeated by the next sweep.
    SET LOCAL synchronous_commit = off;
    -- The lock orders the deletion with set_retention_period.
    SELECT retention.period_s INTO period_s FROM clonesafe.retention FOR SHARE;
    DELETE FROM clonesafe.unique_values WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM clonesafe.unique_values
        WHERE ctid >= format('(%s,0)', first_page)::tid AND ctid < format('(%s,0)', first_page + 16)::tid
            AND retention_tick <= tick - period_s - 10
        FOR UPDATE SKIP LOCKED));
    PERFORM setval('clonesafe.unique_values_sweep',
        CASE WHEN first_page + 16 < page_count THEN first_page + 16 ELSE 0 END);
    has_more := 16 * (call_index + 1::bigint) * (period_s / 4) < page_count;
    COMMIT;
END $$;

-- The backfill indexes the values of requests that passed through a node of the previous release.
-- These requests are next. A row can outlive its request.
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
CREATE PROCEDURE clonesafe.refill_backfill_queue(
    max_rows integer, INOUT is_refilled boolean DEFAULT false
) LANGUAGE plpgsql AS $$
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
    is_refilled := FOUND;
    IF is_refilled THEN
        UPDATE clonesafe.backfill_position SET last_tick = bound.last_tick, last_time = bound.last_time;
    ELSE
        DELETE FROM clonesafe.backfill_position;
    END IF;
    COMMIT;
END $$;

-- Returns the newest queued requests: at most max_rows, and none after the first max_bytes. Only
-- the queue's columns are set for one that no longer exists.
CREATE FUNCTION clonesafe.list_backfill_requests(max_rows integer, max_bytes bigint)
RETURNS TABLE (
    committed_at timestamptz, function_name text, request_id text, version_id bigint,
    retention_tick integer, encrypted_response bytea
) LANGUAGE sql STABLE AS $$
    SELECT committed_at, function_name, request_id, version_id, retention_tick, encrypted_response
    FROM (
        SELECT *, sum(octet_length(encrypted_response)) OVER (
            ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS preceding_bytes
        FROM (SELECT * FROM clonesafe.backfill_queue ORDER BY 1 DESC LIMIT max_rows) AS queued
        LEFT JOIN LATERAL (
            SELECT version_id, retention_tick, encrypted_response FROM clonesafe.requests
            WHERE function_name = queued.function_name AND request_id = queued.request_id OFFSET 0
        ) AS request ON true
    ) AS measured WHERE coalesce(preceding_bytes, 0) < max_bytes;
$$;

-- Stores the values of queued requests and removes those from the queue. Like a commit, it inserts
-- all values in key order before it updates any, so the two cannot deadlock.
CREATE PROCEDURE clonesafe.backfill_unique_values(
    commit_times timestamptz[], function_names text[], request_ids text[], value_hashes uuid[],
    value_ticks integer[]
) LANGUAGE plpgsql AS $$
DECLARE
    stored record;
BEGIN
    -- If this transaction is lost, its requests are still queued.
    SET LOCAL synchronous_commit = off;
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
    COMMIT;
END $$;

CREATE FUNCTION clonesafe.queue_for_backfill() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.backfill_queue
    VALUES (NEW.committed_at, NEW.function_name, NEW.request_id) ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;

-- Fails unless an insert into the table stores exactly its rows and runs no code of a function. The
-- lock keeps that true until the transaction ends. Languages 12 and 13 are internal and C.
CREATE PROCEDURE clonesafe_api.lock_plain_table(target regclass)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
BEGIN
    EXECUTE format('LOCK ONLY %s IN ROW EXCLUSIVE MODE', target);
    PERFORM FROM pg_class AS class
    WHERE oid = ANY (ARRAY(SELECT relid FROM pg_partition_tree(target)) || target) AND (
        relkind NOT IN ('r', 'p') OR relhasrules OR relrowsecurity OR relhastriggers AND EXISTS (
            SELECT FROM pg_trigger
            WHERE tgrelid = class.oid AND NOT tgisinternal AND tgtype & 4 <> 0 OFFSET 0
        ) OR EXISTS (
            SELECT FROM pg_depend
            WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_proc'::regclass
                AND objid = ANY (ARRAY(SELECT oid FROM pg_attrdef WHERE adrelid = class.oid))
                AND (SELECT prolang NOT IN (12, 13) FROM pg_proc WHERE oid = refobjid) OFFSET 0));
    IF FOUND THEN
        RAISE feature_not_supported USING MESSAGE = format('inserts into %s cannot be batched', target);
    END IF;
END $$;

-- The parameters of commit_batch for a function's transaction. No row is ever committed. Adding
-- them to commit_guards would have to wait for every open transaction of a function.
CREATE UNLOGGED TABLE clonesafe.authorized_requests (
    transaction_id xid8 PRIMARY KEY, host_ids text[], slot_indexes integer[], generations bigint[],
    credential_expiries_ms bigint[], deadlines_ms bigint[], function_names text[],
    request_ids text[], version_ids bigint[], cold_starts boolean[], declared_counts integer[],
    attempt_ids bigint[], fingerprints bytea[], canonical_fingerprints bytea[],
    encrypted_responses bytea[], entry_items integer[], entry_indexes integer[], entry_texts text[],
    value_items integer[], value_hashes uuid[], marker bigint[]
) WITH (vacuum_truncate = off, toast_tuple_target = 8160);
ALTER TABLE clonesafe.authorized_requests
    ALTER encrypted_responses SET STORAGE EXTERNAL, ALTER entry_texts SET STORAGE EXTERNAL;

-- Takes no lock, so a ledger node that is paused before its COMMIT delays no takeover.
CREATE FUNCTION clonesafe_api.authorize_request(
    secret bytea, host_ids text[], slot_indexes integer[], generations bigint[],
    credential_expiries_ms bigint[], deadlines_ms bigint[], function_names text[],
    request_ids text[], version_ids bigint[], cold_starts boolean[], declared_counts integer[],
    attempt_ids bigint[], fingerprints bytea[], canonical_fingerprints bytea[],
    encrypted_responses bytea[], entry_items integer[], entry_indexes integer[], entry_texts text[],
    value_items integer[], value_hashes uuid[], marker bigint[] DEFAULT NULL
) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- The time of a comparison of hashes tells nothing about the secret.
    IF NOT EXISTS (
        SELECT FROM clonesafe.sql_functions
        WHERE function_name = ALL (function_names) AND role_name = session_user
            AND commit_secret_hash = sha256(secret)
    ) THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the runner can commit an invocation';
    END IF;
    INSERT INTO clonesafe.authorized_requests VALUES (
        pg_current_xact_id(), host_ids, slot_indexes, generations, credential_expiries_ms,
        deadlines_ms, function_names, request_ids, version_ids, cold_starts, declared_counts,
        attempt_ids, fingerprints, canonical_fingerprints, encrypted_responses, entry_items,
        entry_indexes, entry_texts, value_items, value_hashes, marker);
    INSERT INTO clonesafe.commit_guards (round) VALUES (1);
END $$;

-- Refuses a commit that the runner has not authorized, and fences one that it has.
--
-- The function's own deferred triggers and holdable cursors also run during COMMIT. None may run
-- after the fence, where it could hold the slot's lock or change synchronous_commit. Only a write
-- queues a trigger, and every write takes a command ID. So a call is the last one in the queue if
-- no command ID was taken since its own row's; otherwise it leaves the fence to the next round.
CREATE OR REPLACE FUNCTION clonesafe.guard_commit() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off
SET jit = off AS $$
DECLARE
    queued_command_id bigint;
    next_command_id bigint;
    item clonesafe.authorized_requests;
    previous_item clonesafe.commit_arguments;
    marker bigint[];
    outcomes text[];
    errors text[];
BEGIN
    SELECT cmin::text::bigint INTO queued_command_id FROM clonesafe.commit_guards
    WHERE transaction_id = NEW.transaction_id AND round = greatest(NEW.round, 1);
    IF NEW.round = 0 AND NOT FOUND OR NEW.round > 16 OR pg_trigger_depth() > 1 THEN
        RAISE invalid_transaction_termination USING
            MESSAGE = 'only the runner can commit an invocation or run all of its deferred triggers',
            HINT = 'SET CONSTRAINTS works with a list of names.';
    END IF;
    IF NEW.round = 0 OR NOT FOUND THEN
        RETURN NULL;
    END IF;
    INSERT INTO clonesafe.commit_guards (round) VALUES (NEW.round + 1)
    RETURNING cmin::text::bigint INTO next_command_id;
    IF next_command_id > queued_command_id + 1 THEN
        RETURN NULL;
    END IF;

    EXECUTE 'CLOSE ALL';
    SET LOCAL synchronous_commit TO DEFAULT;
    SET LOCAL client_min_messages TO DEFAULT;
    DELETE FROM clonesafe.authorized_requests WHERE transaction_id = NEW.transaction_id
    RETURNING * INTO item;
    IF FOUND THEN
        CALL clonesafe.commit_batch(
            marker, item.host_ids, item.slot_indexes, item.generations,
            item.credential_expiries_ms, item.deadlines_ms, item.function_names, item.request_ids,
            item.version_ids, item.cold_starts, item.declared_counts, item.attempt_ids,
            item.fingerprints, item.canonical_fingerprints, item.encrypted_responses,
            item.entry_items, item.entry_indexes, item.entry_texts, item.value_items,
            item.value_hashes, '{0}', outcomes, errors);
        -- commit_with_marker ends the transaction, which a trigger cannot do.
        INSERT INTO clonesafe.commit_markers AS stored
        VALUES (item.marker[1], item.marker[2] % 256, item.marker[2])
        ON CONFLICT (writer_id, ring_index)
            DO UPDATE SET sequence = greatest(stored.sequence, excluded.sequence);
    ELSE
        -- A ledger node of the previous release has called authorize_commit.
        SELECT (arguments).* INTO previous_item FROM clonesafe.commit_guards
        WHERE transaction_id = NEW.transaction_id AND round = 1;
        CALL clonesafe.commit_requests(
            marker, previous_item.host_ids, previous_item.slot_indexes, previous_item.generations,
            previous_item.credential_expiries_ms, previous_item.deadlines_ms,
            previous_item.function_names, previous_item.request_ids, previous_item.version_ids,
            previous_item.cold_starts, previous_item.declared_counts, previous_item.fingerprints,
            previous_item.encrypted_responses, previous_item.entry_items,
            previous_item.entry_indexes, previous_item.entry_texts, outcomes, errors);
    END IF;
    IF 'committed' <> ANY (outcomes) THEN
        RAISE SQLSTATE 'CS001'
            USING MESSAGE = array_to_string(outcomes, ' '), DETAIL = coalesce(errors[1], '');
    END IF;
    DELETE FROM clonesafe.commit_guards WHERE transaction_id = NEW.transaction_id;
    RETURN NULL;
END $$;

-- Commits queue behind a request for an exclusive lock. So the first lock waits for vacuum without
-- blocking them, and the second one gives way while a long reader, such as a backup, has a table.
-- Migration 14 alters ledger_entries in the same transaction.
LOCK clonesafe.requests, clonesafe.ledger_entries IN SHARE UPDATE EXCLUSIVE MODE;
DO $$
BEGIN
    LOOP
        BEGIN
            SET LOCAL lock_timeout = '200ms';
            LOCK clonesafe.requests, clonesafe.ledger_entries;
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
