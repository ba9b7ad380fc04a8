-- Routines for the SQL endpoint: see docs/sql.md.

-- An execution inserts its request's key, so another one waits until that transaction has ended.
-- Unlike an advisory lock, the key is exact and no other role can take it. No row is ever committed.
CREATE UNLOGGED TABLE clonesafe.running_requests (
    role_name name,
    request_id text COLLATE "C",
    PRIMARY KEY (role_name, request_id)
) WITH (vacuum_truncate = off);

-- Keeps the executions of one request from seeing each other's locks. Call it first in a transaction.
-- A long wait ends in an error, because the handler's own timeouts have run during it.
CREATE FUNCTION clonesafe_api.lock_request(locked_request_id text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off
SET lock_timeout = '50ms' AS $$
BEGIN
    INSERT INTO clonesafe.running_requests VALUES (session_user, locked_request_id);
    DELETE FROM clonesafe.running_requests
    WHERE role_name = session_user AND request_id = locked_request_id;
EXCEPTION WHEN lock_not_available THEN
    -- An execution that started at once would only meet the same lock.
    SET LOCAL lock_timeout = 0;
    INSERT INTO clonesafe.running_requests VALUES (session_user, locked_request_id);
    RAISE;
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

-- Returns the source of the functions with these names, and of those that they call. Lower OIDs are built in.
CREATE FUNCTION clonesafe_api.list_called_sources(function_names text[]) RETURNS SETOF text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
BEGIN
    RETURN QUERY
    WITH RECURSIVE called (source) AS (
        SELECT prosrc FROM pg_proc WHERE proname = ANY (function_names::name[]) AND oid::bigint >= 16384
            AND has_schema_privilege(pronamespace, 'USAGE')
        UNION
        SELECT callee.prosrc FROM called, LATERAL (
            SELECT prosrc FROM pg_proc WHERE oid::bigint >= 16384
                AND has_schema_privilege(pronamespace, 'USAGE') AND proname = ANY (ARRAY(
                SELECT lower(parts[1])::name FROM regexp_matches(source, E'(\\w+)"?\\s*\\(', 'g') AS parts))
            OFFSET 0
        ) AS callee
    ) SELECT source::text COLLATE "default" FROM called;
END $$;

-- Returns the scope, name and value of the given settings. Those that the source of the given functions
-- may set follow with a fourth field. It has no SET clause, which would hide the caller's search_path.
CREATE FUNCTION clonesafe_api.read_settings(scopes text[], names text[], function_names text[])
RETURNS SETOF text LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY
    SELECT pg_catalog.concat_ws(' ', scope, pg_catalog.encode(pg_catalog.convert_to(name, 'UTF8'), 'hex'),
        pg_catalog.encode(pg_catalog.convert_to(pg_catalog.current_setting(name, true), 'UTF8'), 'hex'), origin)
    FROM (
        SELECT *, NULL FROM ROWS FROM (pg_catalog.unnest(scopes), pg_catalog.unnest(names))
        UNION ALL SELECT *, 'source' FROM clonesafe_api.list_function_settings(function_names)
    ) AS setting (scope, name, origin) WHERE pg_catalog.current_setting(name, true) IS NOT NULL;
END $$;

-- A name that the source sets in both scopes is left out, since its scope is unknown.
CREATE FUNCTION clonesafe_api.list_function_settings(function_names text[])
RETURNS TABLE (scope text, setting_name text) LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY
    SELECT CASE WHEN bool_or(lower(coalesce(parts[2], parts[3])) IN ('true', 'local')) THEN 'block' ELSE 'session' END,
        lower(coalesce(parts[1], parts[4]))
    FROM clonesafe_api.list_called_sources(function_names) AS source,
        regexp_matches(regexp_replace(source, E'--[^\\n]*', ' ', 'g'),
            E'set_config\\s*\\(\\s*''([\\w.]+)''(?:(?!set_config)[^;])*,\\s*(true|false)\\s*\\)'
            '|(?:^|[;'']|\\m(?:begin|then|else|loop)\\M)\\s*set\\s+(?:(local|session)\\s+)?([\\w.]+)\\s*(?:=|to\\M)',
            'gi') AS parts
    GROUP BY 2 HAVING count(DISTINCT coalesce(lower(coalesce(parts[2], parts[3])) IN ('true', 'local'), false)) = 1;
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

-- Tells what keeps the triggers on the tables committed_ids from running: those on open_ids would run too.
CREATE FUNCTION clonesafe_api.classify_triggers(committed_ids oid[], open_ids oid[]) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT CASE
        WHEN bool_or(tgrelid = ANY (open_ids)) IS NOT TRUE THEN 'separate'
        WHEN bool_or(tgrelid = ANY (committed_ids) AND clonesafe_api.can_write(proname)) THEN 'writing'
        ELSE 'checking' END
    FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
    WHERE tgrelid = ANY (committed_ids || open_ids) AND tgdeferrable AND NOT tgisinternal
        AND pronamespace::regnamespace::text <> 'clonesafe';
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
-- no deferred trigger exists, and otherwise 'done'.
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
        WHEN has_triggers THEN 'done'
        ELSE 'plain' END;
END $$;

-- Returns the OID and the ON COMMIT action of each temporary table that is not among known_ids, or that
-- the statement or a function that it calls defines. No catalog has that action.
CREATE FUNCTION clonesafe_api.list_created_tables(known_ids oid[], statement text, function_names text[])
RETURNS SETOF text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    table_ids oid[];
BEGIN
    IF pg_my_temp_schema() <> 0 THEN
        table_ids := ARRAY(
            SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass
                AND refobjid = pg_my_temp_schema() AND classid = 'pg_class'::regclass);
    END IF;
    IF cardinality(table_ids) > 0 THEN
        RETURN QUERY
        WITH definitions (name, action) AS (
            SELECT coalesce(parts[1], lower(parts[2])),
                coalesce(substring(lower(parts[3]), E'\\mon\\s+commit\\s+(drop|delete)'), 'preserve')
            FROM (SELECT statement UNION ALL SELECT * FROM clonesafe_api.list_called_sources(function_names))
                AS sources (source),
                regexp_matches(regexp_replace(source, E'--[^\\n]*', ' ', 'g'),
                    E'\\mcreate\\s+(?:\\w+\\s+){0,2}table\\s+(?:if\\s+not\\s+exists\\s+)?(?:pg_temp\\.)?(?:"([^"]+)"|([\\w$]*))([^;]*)',
                    'gi') AS parts
        )
        -- A definition without a name computes it.
        SELECT concat_ws(' ', oid, coalesce(
            (SELECT min(action) FROM definitions WHERE name::name = relname),
            (SELECT min(action) FROM definitions WHERE name = ''), 'preserve'))
        FROM pg_class WHERE oid = ANY (table_ids) AND relkind IN ('r', 'p')
            AND (oid <> ALL (known_ids) OR relname IN (SELECT name::name FROM definitions));
    END IF;
END $$;

CREATE FUNCTION clonesafe_api.clear_temporary_tables(dropped_ids oid[], emptied_ids oid[])
RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
DECLARE
    command text;
BEGIN
    FOR command IN
        SELECT format(CASE WHEN oid = ANY (dropped_ids) THEN 'DROP TABLE %s CASCADE' ELSE 'TRUNCATE %s' END,
            string_agg(format('pg_temp.%I', relname), ', '))
        FROM pg_class WHERE oid = ANY (dropped_ids || emptied_ids) AND relnamespace = pg_my_temp_schema()
        GROUP BY oid = ANY (dropped_ids) ORDER BY 1
    LOOP
        EXECUTE command;
    END LOOP;
END $$;
