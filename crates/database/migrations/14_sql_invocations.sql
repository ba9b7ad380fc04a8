-- Routines for the SQL endpoint: see docs/sql.md.

-- An execution inserts its request's key, so another one waits until that transaction has ended.
-- Unlike an advisory lock, the key is exact and no other role can take it. No row is ever committed.
CREATE UNLOGGED TABLE clonesafe.running_requests (
    role_name name,
    request_id text COLLATE "C",
    PRIMARY KEY (role_name, request_id)
) WITH (vacuum_truncate = off);

-- Keeps the executions of one request from seeing each other's locks. Call it first in a transaction.
-- Returns whether it has waited, for longer than a slow insert would take.
CREATE FUNCTION clonesafe_api.lock_request(locked_request_id text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
    INSERT INTO clonesafe.running_requests VALUES (session_user, locked_request_id);
    DELETE FROM clonesafe.running_requests
    WHERE role_name = session_user AND request_id = locked_request_id;
    RETURN clock_timestamp() - statement_timestamp() > interval '100 ms';
END $$;

-- With session_replication_role = replica, neither guard_commit nor a foreign key's trigger fires.
CREATE FUNCTION clonesafe.check_replication_role() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('session_replication_role') = 'replica' THEN
        RAISE operator_intervention USING CONSTRAINT = 'session_replication_role',
            MESSAGE = 'a function''s SQL cannot be fenced while session_replication_role is replica';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION clonesafe_api.begin_invocation(timeout_ms integer) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM clonesafe.check_replication_role();
    INSERT INTO clonesafe.commit_guards (round) VALUES (0);
    PERFORM set_config('statement_timeout', timeout_ms::text, true),
        set_config('idle_in_transaction_session_timeout', timeout_ms::text, true);
END $$;

-- A reload of the configuration can change the setting in the middle of a transaction.
CREATE OR REPLACE FUNCTION clonesafe_api.authorize_commit(
    secret bytea, host_ids text[], slot_indexes integer[], generations bigint[],
    credential_expiries_ms bigint[], deadlines_ms bigint[], function_names text[],
    request_ids text[], version_ids bigint[], cold_starts boolean[], declared_counts integer[],
    fingerprints bytea[], encrypted_responses bytea[],
    entry_items integer[], entry_indexes integer[], entry_texts text[]
) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- The time of a comparison of hashes tells nothing about the secret.
    IF NOT EXISTS (
        SELECT FROM clonesafe.sql_functions
        WHERE function_name = function_names[1] AND role_name = session_user
            AND commit_secret_hash = sha256(secret)
    ) THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the runner can commit an invocation';
    END IF;
    PERFORM clonesafe.check_replication_role();
    INSERT INTO clonesafe.commit_guards (round, arguments) VALUES (1, (
        host_ids, slot_indexes, generations, credential_expiries_ms, deadlines_ms, function_names,
        request_ids, version_ids, cold_starts, declared_counts, fingerprints, encrypted_responses,
        entry_items, entry_indexes, entry_texts));
END $$;

-- The remaining routines have the caller's privileges, and only serve the emulation of sessions.

-- Each timeout restarts with every statement, so both are shortened to what is left of timeout_ms.
-- max_remaining_ms bounds that if the server's clock has moved back.
CREATE FUNCTION clonesafe_api.limit_timeouts(timeout_ms integer, max_remaining_ms integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    remaining_ms integer := greatest(1, least(max_remaining_ms,
        timeout_ms - 1000 * extract(epoch FROM clock_timestamp() - now())));
    own_timeout_ms integer := 1000 * extract(epoch FROM current_setting('statement_timeout')::interval);
BEGIN
    PERFORM set_config('statement_timeout', least(nullif(own_timeout_ms, 0), remaining_ms)::text, true),
        set_config('idle_in_transaction_session_timeout', remaining_ms::text, true);
END $$;

-- Returns the scope, name and value of the given settings, and of those that the source of the given
-- functions sets. It has no SET clause, which would hide the caller's search_path.
CREATE FUNCTION clonesafe_api.read_settings(scopes text[], names text[], function_names text[])
RETURNS SETOF text LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY
    SELECT pg_catalog.concat_ws(' ', scope, pg_catalog.encode(pg_catalog.convert_to(name, 'UTF8'), 'hex'),
        pg_catalog.encode(pg_catalog.convert_to(pg_catalog.current_setting(name, true), 'UTF8'), 'hex'))
    FROM (
        SELECT * FROM ROWS FROM (pg_catalog.unnest(scopes), pg_catalog.unnest(names))
        UNION ALL SELECT * FROM clonesafe_api.list_function_settings(function_names)
    ) AS setting (scope, name);
END $$;

CREATE FUNCTION clonesafe_api.list_function_settings(function_names text[])
RETURNS TABLE (scope text, setting_name text) LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
BEGIN
    RETURN QUERY
    SELECT CASE WHEN lower(coalesce(parts[2], parts[3])) IN ('true', 'local') THEN 'block' ELSE 'session' END,
        coalesce(parts[1], parts[4])
    FROM pg_proc, regexp_matches(prosrc,
        E'set_config\\s*\\(\\s*''([\\w.]+)''(?:(?!set_config)[^;])*,\\s*(true|false)\\s*\\)'
        '|\\mset\\s+(?:(local|session)\\s+)?(\\w+\\.[\\w.]+)\\s*(?:=|to\\M)', 'gi') AS parts
    WHERE proname = ANY (function_names::name[]) AND pronamespace <> 'pg_catalog'::regnamespace
        AND prosrc ILIKE '%set%';
END $$;

-- PostgreSQL lets only a volatile function write or lock rows. That is the default, so one whose source
-- shows neither a command nor a call that could do so does not count.
CREATE FUNCTION clonesafe_api.can_write(function_name text) RETURNS boolean
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT function_name ~ '^lo(_|write)' OR EXISTS (
        SELECT FROM pg_proc AS routine JOIN pg_language ON pg_language.oid = prolang
        WHERE proname = function_name::name AND provolatile = 'v' AND routine.oid >= 16384 AND (
            lanname NOT IN ('sql', 'plpgsql') OR prosrc = ''
            OR prosrc ~* E'\\m(insert|update|delete|merge|truncate|share|lock|execute|call|create|alter|drop|refresh)\\M|advisory|notify'
            OR EXISTS (
                SELECT FROM pg_proc AS callee
                WHERE callee.oid >= 16384 AND callee.provolatile = 'v'
                    AND strpos(lower(routine.prosrc), lower(callee.proname)) > 0)));
$$;

-- Returns the IDs of the transaction and of its open savepoints, oldest first, and a row for each
-- table that it has locked for more than a read. Table 0 stands for the advisory locks.
CREATE FUNCTION clonesafe_api.list_lock_usage() RETURNS SETOF text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN QUERY
    WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE pid = pg_backend_pid())
    (SELECT transactionid::text FROM locks WHERE locktype = 'transactionid' ORDER BY age(transactionid) DESC)
    UNION ALL
    SELECT concat_ws(' ', relation,
        -- Without statistics, a value that always grows makes every statement a possible conflict.
        CASE WHEN current_setting('track_counts')::boolean
            THEN pg_stat_get_xact_numscans(relation) + (
                SELECT coalesce(sum(pg_stat_get_xact_numscans(indexrelid)), 0)
                FROM pg_index WHERE indrelid = relation)
            ELSE (1000000 * extract(epoch FROM clock_timestamp()))::bigint END,
        pg_stat_get_xact_tuples_inserted(relation),
        pg_stat_get_xact_tuples_updated(relation) + pg_stat_get_xact_tuples_deleted(relation),
        count(*) FILTER (WHERE mode NOT IN ('RowShareLock', 'RowExclusiveLock', 'ShareUpdateExclusiveLock')),
        (bool_or(relhasrules) OR EXISTS (
            SELECT FROM pg_trigger WHERE tgrelid = relation AND NOT tgisinternal AND NOT tginitdeferred
        ))::integer)
    FROM locks JOIN pg_class ON oid = relation
    WHERE locktype = 'relation' AND mode <> 'AccessShareLock' AND relkind IN ('r', 'p', 'm', 'f')
    GROUP BY relation
    UNION ALL
    SELECT concat_ws(' ', '0 0 0 0', count(DISTINCT (classid, objid, objsubid)),
        EXISTS (SELECT FROM clonesafe_api.list_function_sources('%advisory%'))::integer)
    FROM locks WHERE locktype = 'advisory' HAVING count(*) > 0;
END $$;

-- Returns the source of the caller's functions that match a pattern. Lower OIDs are built in.
CREATE FUNCTION clonesafe_api.list_function_sources(pattern text) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT prosrc FROM pg_proc
    WHERE oid >= 16384 AND pronamespace::regnamespace::text NOT IN ('clonesafe', 'clonesafe_api')
        AND has_schema_privilege(pronamespace, 'USAGE') AND prosrc ILIKE pattern;
$$;

-- Returns a table and those that inherit from it, or nothing for a view. It uses the caller's search_path.
CREATE FUNCTION clonesafe_api.list_partitions(table_name text) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
    WITH RECURSIVE tree (id) AS (
        SELECT oid FROM pg_catalog.pg_class
        WHERE oid = pg_catalog.to_regclass(table_name) AND relkind IN ('r', 'p')
        UNION SELECT inhrelid FROM pg_catalog.pg_inherits, tree WHERE inhparent = id
    ) SELECT id FROM tree;
$$;

-- Returns whether a transaction or a savepoint that is not older than this transaction is running.
CREATE FUNCTION clonesafe_api.is_running(id xid) RETURNS boolean
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    -- The age is relative to this transaction. A frozen row keeps an ID of any age.
    SELECT CASE WHEN age(id) NOT BETWEEN -10000000 AND 0 THEN false
        ELSE pg_xact_status((pg_current_xact_id()::text::bigint - age(id))::text::xid8) = 'in progress' END;
$$;

-- Returns 'held' if another connection's open block may have written or locked the row. Those blocks
-- have IDs from first_open_id on, except own_ids and finished_ids. Returns row_id if a block that has
-- ended has locked the row, and otherwise NULL.
CREATE FUNCTION clonesafe_api.classify_row(
    row_id text, row_xmin xid, row_xmax xid, own_ids xid[], finished_ids xid[], first_open_id xid
) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    locker_ids xid[] := ARRAY[row_xmax];
    id xid;
    result text;
BEGIN
    -- No column tells whether xmax is a transaction ID or a multixact ID, so it is read as both.
    IF mxid_age(row_xmax) BETWEEN 1 AND (
        SELECT mxid_age(datminmxid) FROM pg_database WHERE datname = current_database()
    ) THEN
        locker_ids := locker_ids || ARRAY(SELECT xid FROM pg_get_multixact_members(row_xmax));
    END IF;
    FOREACH id IN ARRAY locker_ids || row_xmin LOOP
        CONTINUE WHEN id = ANY (own_ids) OR NOT clonesafe_api.is_running(id);
        IF age(id) <= age(first_open_id) AND id <> ALL (finished_ids) THEN
            RETURN 'held';
        ELSIF id = ANY (locker_ids) THEN
            result := row_id;
        END IF;
    END LOOP;
    RETURN result;
END $$;

-- The deferrable constraints that the caller can name. Only a constraint trigger runs a function's code.
CREATE FUNCTION clonesafe_api.list_deferrable_constraints()
RETURNS TABLE (constraint_name text, table_id oid, is_trigger boolean, is_initially_deferred boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY
    SELECT format('%s.%I', connamespace::regnamespace, conname), conrelid, contype = 't', condeferred
    FROM pg_constraint
    WHERE oid >= 16384 AND condeferrable AND connamespace::regnamespace::text <> 'clonesafe'
        AND has_schema_privilege(connamespace, 'USAGE') AND NOT pg_is_other_temp_schema(connamespace);
END $$;

CREATE FUNCTION clonesafe_api.has_queued_triggers() RETURNS boolean
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (
        SELECT FROM clonesafe_api.list_deferrable_constraints() JOIN pg_locks ON relation = table_id
        WHERE is_trigger AND pid = pg_backend_pid() AND mode = 'RowExclusiveLock');
$$;

-- Runs the queued constraint triggers, and returns whether any such trigger exists. This routine and
-- the next have no SET clause, which the triggers would inherit.
CREATE FUNCTION clonesafe_api.run_deferred_triggers() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    names pg_catalog.text;
    deferred_names pg_catalog.text;
BEGIN
    SELECT pg_catalog.string_agg(constraint_name, ', '),
        pg_catalog.string_agg(constraint_name, ', ') FILTER (WHERE is_initially_deferred)
    INTO names, deferred_names FROM clonesafe_api.list_deferrable_constraints() WHERE is_trigger;
    IF names IS NOT NULL THEN
        EXECUTE pg_catalog.format('SET CONSTRAINTS %s IMMEDIATE', names);
    END IF;
    IF deferred_names IS NOT NULL THEN
        EXECUTE pg_catalog.format('SET CONSTRAINTS %s DEFERRED', deferred_names);
    END IF;
    RETURN names IS NOT NULL;
END $$;

-- Returns 'failed' if a trigger or a constraint fails, and then leaves them queued. Returns 'plain' if
-- the end of a block has nothing to do in this schema, and otherwise 'done'.
CREATE FUNCTION clonesafe_api.try_deferred_triggers(restores_modes boolean) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    command pg_catalog.text;
    has_failed boolean := false;
    has_triggers boolean;
BEGIN
    BEGIN
        has_triggers := clonesafe_api.run_deferred_triggers();
    EXCEPTION WHEN OTHERS OR assert_failure THEN
        has_failed := true;
    END;
    FOR command IN
        SELECT pg_catalog.format('SET CONSTRAINTS %s %s', pg_catalog.string_agg(constraint_name, ', '),
            CASE WHEN is_initially_deferred THEN 'DEFERRED' ELSE 'IMMEDIATE' END)
        FROM clonesafe_api.list_deferrable_constraints() WHERE restores_modes GROUP BY is_initially_deferred
    LOOP
        BEGIN
            EXECUTE command;
        EXCEPTION WHEN OTHERS OR assert_failure THEN
            has_failed := true;
        END;
    END LOOP;
    RETURN CASE
        WHEN has_failed THEN 'failed'
        WHEN has_triggers OR EXISTS (SELECT FROM clonesafe_api.list_function_sources('%create%temp%table%')) THEN 'done'
        ELSE 'plain' END;
END $$;

-- Applies the ON COMMIT action of each temporary table that one of texts, or with has_calls one of the
-- caller's functions, creates. With is_discarded it drops them all. No catalog has that action.
CREATE FUNCTION clonesafe_api.clear_temporary_tables(texts text[], has_calls boolean, is_discarded boolean)
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
DECLARE
    table_name name;
    is_dropped boolean;
    emptied_names text[];
BEGIN
    IF pg_my_temp_schema() = 0 THEN
        RETURN;
    END IF;
    FOR table_name, is_dropped IN
        SELECT relname, is_discarded OR bool_and(parts[3] ~* E'\\mon\\s+commit\\s+drop')
        FROM (
            SELECT unnest(texts)
            UNION ALL SELECT * FROM clonesafe_api.list_function_sources('%create%temp%table%') WHERE has_calls
        ) AS sources (source), regexp_matches(regexp_replace(source, E'--[^\\n]*', ' ', 'g'),
            E'\\mtemp(?:orary)?\\s+table\\s+(?:if\\s+not\\s+exists\\s+)?(?:pg_temp\\.)?(?:"([^"]+)"|([\\w$]+))([^;]*)',
            'gi') AS parts, pg_class
        WHERE relnamespace = pg_my_temp_schema() AND relname = coalesce(parts[1], lower(parts[2]))::name
            AND (is_discarded OR parts[3] ~* E'\\mon\\s+commit\\s+(drop|delete)')
        GROUP BY relname
    LOOP
        IF is_dropped THEN
            EXECUTE format('DROP TABLE IF EXISTS pg_temp.%I CASCADE', table_name);
        ELSE
            emptied_names := emptied_names || format('pg_temp.%I', table_name);
        END IF;
    END LOOP;
    IF emptied_names IS NOT NULL THEN
        EXECUTE 'TRUNCATE ' || array_to_string(emptied_names, ', ');
    END IF;
END $$;
