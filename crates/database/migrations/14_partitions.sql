-- Stores ledger entries compressed and in partitions, and makes ledger_entries a view. Existing
-- rows stay in their table. See journal/ledger-storage.md.

-- The bits from 40 upward are the partition's number. So no clock decides where a row goes, and
-- advancing this sequence starts a partition without a lock.
CREATE SEQUENCE clonesafe.ledger_batch_ids;

-- One row for each committed request that has entries. They are those of its batch from
-- first_position.
CREATE TABLE clonesafe.ledger_commits (
    committed_at timestamptz NOT NULL,
    generation bigint NOT NULL,
    batch_id bigint NOT NULL,
    first_position integer NOT NULL,
    entry_count integer NOT NULL,
    retention_tick integer NOT NULL,
    function_name text NOT NULL,
    request_id text NOT NULL
) PARTITION BY RANGE (batch_id);
CREATE INDEX ON clonesafe.ledger_commits (committed_at);
-- The filters have the size of those of the unpartitioned table.
CREATE INDEX ON clonesafe.ledger_commits USING brin (
    request_id text_bloom_ops (n_distinct_per_range = 190, false_positive_rate = 0.0001)
) WITH (pages_per_range = 2);

-- Consecutive entries of one batch. The server compresses only rows above 2 kB, which the entries
-- of one request rarely reach. An element is NULL if its item was rejected.
CREATE TABLE clonesafe.ledger_chunks (
    batch_id bigint,
    last_position integer,
    entries jsonb[] NOT NULL,
    PRIMARY KEY (batch_id, last_position)
) PARTITION BY RANGE (batch_id);
ALTER TABLE clonesafe.ledger_chunks ALTER entries SET STORAGE MAIN;

-- A partition is created once its predecessor is in use. A logical backup, which reads
-- ledger_batch_ids after its snapshot, thus has the partition of that value.
CREATE TABLE clonesafe.ledger_partitions (
    partition_number bigint PRIMARY KEY,
    creation_tick integer NOT NULL DEFAULT clonesafe.get_retention_tick()
);

-- ATTACH PARTITION blocks neither commits nor readers. CREATE TABLE with PARTITION OF would.
CREATE FUNCTION clonesafe.add_ledger_partition() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    number bigint;
    parent text;
BEGIN
    INSERT INTO clonesafe.ledger_partitions
    SELECT coalesce(max(partition_number) + 1, 0) FROM clonesafe.ledger_partitions
    RETURNING partition_number INTO number;
    FOREACH parent IN ARRAY '{clonesafe.ledger_commits, clonesafe.ledger_chunks}'::text[] LOOP
        -- From PostgreSQL 18, a scale factor applies only to unfrozen pages, so none is used.
        EXECUTE format('
            CREATE TABLE %1$s_%2$s (LIKE %1$s INCLUDING STORAGE) WITH (
                autovacuum_vacuum_insert_scale_factor = 0, autovacuum_freeze_min_age = 0,
                autovacuum_vacuum_cost_limit = 200, vacuum_truncate = false);
            ALTER TABLE %1$s ATTACH PARTITION %1$s_%2$s FOR VALUES FROM (%3$s) TO (%4$s)',
            parent, number, number << 40, (number + 1) << 40);
    END LOOP;
    -- Each vacuum of ledger_commits reads the partition's whole Bloom index.
    EXECUTE format('
        ALTER TABLE clonesafe.ledger_commits_%1$s SET (autovacuum_vacuum_insert_threshold = 200000);
        ALTER TABLE clonesafe.ledger_chunks_%1$s ALTER entries SET STATISTICS 0', number);
END $$;
SELECT clonesafe.add_ledger_partition() FROM generate_series(0, 1);

-- Starts the next partition after 30 days or max_bytes, and in a later call creates its successor.
CREATE PROCEDURE clonesafe.rotate_ledger_partitions(max_bytes bigint) LANGUAGE plpgsql AS $$
DECLARE
    number bigint;
    start_tick integer;
    tables text[];
BEGIN
    -- A caller with an outdated number would move the sequence backward.
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.ledger_partitions'), 0);
    number := last_value >> 40 FROM clonesafe.ledger_batch_ids;
    start_tick := creation_tick FROM clonesafe.ledger_partitions WHERE partition_number = number + 1;
    BEGIN
        IF start_tick IS NULL THEN
            LOCK ONLY clonesafe.ledger_commits, ONLY clonesafe.ledger_chunks
                IN SHARE UPDATE EXCLUSIVE MODE NOWAIT;
            PERFORM clonesafe.add_ledger_partition();
        ELSE
            tables := ARRAY['clonesafe.ledger_commits_' || number, 'clonesafe.ledger_chunks_' || number];
            EXECUTE format('LOCK %s, %s IN ACCESS SHARE MODE NOWAIT', VARIADIC tables);
            PERFORM setval('clonesafe.ledger_batch_ids', (number + 1) << 40)
            WHERE clonesafe.get_retention_tick() >= start_tick + 30 * 24 * 3600
                OR pg_table_size(tables[1]) + pg_table_size(tables[2]) >= max_bytes;
        END IF;
    EXCEPTION WHEN lock_not_available THEN
        -- The next tick tries again.
    END;
    COMMIT;
END $$;

-- Stores the entries of the items whose outcome is 'committed'. An item's entries are consecutive.
CREATE FUNCTION clonesafe.insert_ledger_entries(
    commit_time timestamptz, commit_tick integer, outcomes text[], function_names text[],
    request_ids text[], generations bigint[], entry_counts integer[], entry_items integer[],
    entry_indexes integer[], entries jsonb[]
) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    -- Reading an entry decompresses its chunk. A larger entry is a chunk of its own.
    chunk_bytes CONSTANT integer := 6000;
    new_batch_id bigint := nextval('clonesafe.ledger_batch_ids');
BEGIN
    INSERT INTO clonesafe.ledger_commits
    SELECT commit_time, generations[item], new_batch_id, position, entry_counts[item], commit_tick,
        function_names[item], request_ids[item]
    FROM unnest(entry_items, entry_indexes) WITH ORDINALITY AS staged (item, entry_index, position)
    WHERE entry_index = 0 AND outcomes[item] = 'committed';

    INSERT INTO clonesafe.ledger_chunks
    SELECT new_batch_id, max(position), array_agg(entry ORDER BY position)
    FROM (
        SELECT position, entry, byte_count > chunk_bytes AS is_large,
            sum(byte_count) OVER (ROWS UNBOUNDED PRECEDING) / chunk_bytes AS chunk_index
        FROM (
            -- After an invalid entry, the lower bound of entries can exceed 1.
            SELECT position, CASE WHEN outcomes[item] = 'committed' THEN entries[position] END AS entry,
                coalesce(pg_column_size(entries[position]), 0) AS byte_count
            FROM unnest(entry_items) WITH ORDINALITY AS staged (item, position) OFFSET 0
        ) AS staged
    ) AS measured
    GROUP BY chunk_index, is_large HAVING count(entry) > 0;
END $$;

-- Migration 12 has locked the table, without making commits wait for its readers.
DO $$
DECLARE
    old_table regclass := 'clonesafe.ledger_entries';
    -- A view refers to a table by its OID, and would miss all later entries.
    statements text[] := ARRAY(
        SELECT format('CREATE OR REPLACE VIEW %s %s AS %s', oid::regclass,
            'WITH (' || array_to_string(reloptions, ', ') || ')', pg_get_viewdef(oid))
        FROM pg_class WHERE relkind = 'v' AND pg_has_role(relowner, 'USAGE') AND oid IN (
            SELECT ev_class FROM pg_rewrite JOIN pg_depend
                ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
            WHERE refclassid = 'pg_class'::regclass AND refobjid = old_table)
        UNION ALL
        SELECT format('GRANT SELECT %s ON clonesafe.ledger_entries TO %s %s', columns,
            coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'),
            CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)
        FROM (
            SELECT '', relacl FROM pg_class WHERE oid = old_table
            UNION ALL SELECT format('(%I)', attname), attacl FROM pg_attribute WHERE attrelid = old_table
        ) AS granted (columns, acl), aclexplode(acl) WHERE privilege_type = 'SELECT');
    statement text;
    dependents text;
BEGIN
    ALTER TABLE clonesafe.ledger_entries RENAME TO unpartitioned_entries;
    -- The union has plain tables, so that conditions and joins on the view reach their indexes.
    CREATE VIEW clonesafe.ledger_entries AS
    SELECT function_name, request_id, entry_index, generation,
        coalesce(entry, (
            SELECT entries[cardinality(entries) - last_position + first_position + entry_index]
            FROM clonesafe.ledger_chunks
            WHERE batch_id = stored.batch_id AND last_position >= first_position + entry_index
            ORDER BY last_position LIMIT 1)) AS entry,
        committed_at, retention_tick
    FROM (
        SELECT function_name, request_id, generation, committed_at, retention_tick, batch_id,
            first_position, 0 AS first_index, entry_count, NULL::jsonb AS entry
        FROM clonesafe.ledger_commits
        UNION ALL
        SELECT function_name, request_id, generation, committed_at, retention_tick, NULL::bigint,
            NULL::integer, entry_index, 1, entry
        FROM clonesafe.unpartitioned_entries
    ) AS stored, LATERAL (
        -- The planner would expect 1,000 rows of generate_series, and expects 10 of unnest.
        SELECT first_index + ordinality::integer - 1 AS entry_index
        FROM unnest(array_fill(true, ARRAY[entry_count])) WITH ORDINALITY
    ) AS indexes;
    FOREACH statement IN ARRAY statements LOOP
        EXECUTE statement;
    END LOOP;

    SELECT string_agg(description, ', ') INTO dependents FROM (
        SELECT pg_describe_object(classid, objid, 0) FROM pg_depend
        WHERE refclassid = 'pg_class'::regclass AND refobjid = old_table
            AND classid = ANY ('{pg_rewrite, pg_trigger, pg_policy, pg_proc}'::regclass[])
            AND objid NOT IN (
                SELECT oid FROM pg_rewrite WHERE ev_class = 'clonesafe.ledger_entries'::regclass)
        UNION
        SELECT 'publication ' || pubname FROM pg_publication_tables
        WHERE schemaname = 'clonesafe' AND tablename = 'unpartitioned_entries'
    ) AS dependent (description);
    IF dependents IS NOT NULL THEN
        RAISE dependent_objects_still_exist USING MESSAGE = format(
            'clonesafe.ledger_entries becomes a view, so these would miss new entries: %s; drop '
            'them, upgrade, and create them again', dependents);
    END IF;
END $$;

-- Nodes of the previous release commit through this rule.
ALTER VIEW clonesafe.ledger_entries ALTER retention_tick SET DEFAULT clonesafe.get_retention_tick();
CREATE RULE insert_unpartitioned AS ON INSERT TO clonesafe.ledger_entries
DO INSTEAD INSERT INTO clonesafe.unpartitioned_entries VALUES (NEW.*);

-- Like find_orphan_entries, which only the previous release calls, for the entries that were
-- committed from start_time and before end_time. It skips the partitions whose requests have expired.
CREATE FUNCTION clonesafe.list_orphan_entries(
    start_time timestamptz, end_time timestamptz, max_rows integer
) RETURNS TABLE (function_name text, request_id text, total_count bigint) LANGUAGE plpgsql STABLE
SET enable_seqscan = on SET enable_nestloop = off SET plan_cache_mode = force_custom_plan AS $$
#variable_conflict use_column
DECLARE
    last_expired_tick integer := expired_tick FROM clonesafe.retention;
    first_batch_id bigint := coalesce(max(partition_number) - 1, 0) << 40
        FROM clonesafe.ledger_partitions WHERE creation_tick <= last_expired_tick;
    first_tick integer;
    last_tick integer;
BEGIN
    SELECT after_tick, until_tick INTO first_tick, last_tick
    FROM clonesafe.find_scan_bounds(start_time, end_time);
    RETURN QUERY
        SELECT function_name, request_id, count(*) OVER ()
        FROM (
            SELECT function_name, request_id, committed_at, retention_tick, batch_id
            FROM clonesafe.ledger_commits
            UNION ALL
            SELECT function_name, request_id, committed_at, retention_tick, first_batch_id
            FROM clonesafe.unpartitioned_entries
        ) AS entry
        WHERE batch_id >= first_batch_id AND retention_tick > last_expired_tick
            AND (start_time IS NULL OR committed_at >= start_time)
            AND (end_time IS NULL OR committed_at < end_time)
            AND NOT EXISTS (
                SELECT FROM clonesafe.requests AS request
                WHERE (request.function_name, request.request_id, request.committed_at)
                    = (entry.function_name, entry.request_id, entry.committed_at)
                    AND request.retention_tick BETWEEN first_tick AND last_tick)
        GROUP BY 1, 2 LIMIT max_rows;
END $$;

-- Returns the narrowest arguments of scan_requests that include each request that was committed from
-- start_time and before end_time, or NULLs. The clock may have jumped, so it probes every tick outside them.
CREATE FUNCTION clonesafe.find_scan_bounds(
    start_time timestamptz, end_time timestamptz, OUT after_tick integer, OUT after_time timestamptz,
    OUT until_tick integer, OUT until_time timestamptz
) LANGUAGE plpgsql STABLE AS $$
BEGIN
    SELECT 0, 2147483647, coalesce(start_time, '-infinity'), coalesce(end_time, 'infinity')
    INTO after_tick, until_tick, start_time, end_time;
    LOOP
        SELECT retention_tick, committed_at INTO after_tick, after_time FROM clonesafe.requests
        WHERE (retention_tick, committed_at) >= (after_tick, start_time) ORDER BY 1, 2 LIMIT 1;
        EXIT WHEN NOT FOUND OR after_time >= start_time;
    END LOOP;
    after_time := after_time - interval '1 us';
    LOOP
        SELECT retention_tick, committed_at INTO until_tick, until_time FROM clonesafe.requests
        WHERE (retention_tick, committed_at) < (until_tick, end_time) ORDER BY 1 DESC, 2 DESC LIMIT 1;
        EXIT WHEN NOT FOUND OR until_time < end_time;
    END LOOP;
END $$;

-- Like ledger_entries without its column entry, but omits the entries that their chunk lacks.
-- It decompresses each chunk once.
CREATE FUNCTION clonesafe.list_stored_entries(commit_times timestamptz[]) RETURNS TABLE (
    committed_at timestamptz, function_name text, request_id text, generation bigint, entry_index integer
) LANGUAGE sql STABLE AS $$
    WITH commits AS (SELECT * FROM clonesafe.ledger_commits WHERE committed_at = ANY (commit_times))
    SELECT committed_at, function_name, request_id, generation, entry_index
    FROM (SELECT *, generate_series(0, entry_count - 1) AS entry_index FROM commits) AS declared
    WHERE (batch_id, first_position + entry_index) IN (
        SELECT batch_id, last_position - entry_count + ordinality
        FROM (
            SELECT *, cardinality(entries) AS entry_count FROM clonesafe.ledger_chunks
            WHERE batch_id = ANY (ARRAY(SELECT DISTINCT batch_id FROM commits)) OFFSET 0
        ) AS chunk, unnest(entries) WITH ORDINALITY AS element (entry) WHERE entry IS NOT NULL)
    UNION ALL
    SELECT committed_at, function_name, request_id, generation, entry_index
    FROM clonesafe.unpartitioned_entries WHERE committed_at = ANY (commit_times);
$$;

DO $$
BEGIN
    EXECUTE regexp_replace(pg_get_functiondef('clonesafe.scan_requests'::regproc),
        'ledger_entries[[:space:]]+WHERE committed_at = ANY ', 'list_stored_entries');
END $$;
