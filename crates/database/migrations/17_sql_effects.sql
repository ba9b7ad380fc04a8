-- Routines that tell the SQL endpoint what a statement has done or can do: see docs/sql.md. They have the
-- caller's privileges. OIDs below 16384 are built in.

-- Returns the given functions and those that they call. The name of a call in a function with has_fixed_names
-- is not resolved by the caller's search_path.
CREATE FUNCTION clonesafe_api.list_routines(function_names text[], function_ids oid[])
RETURNS TABLE (source text, is_volatile boolean, is_compiled boolean, has_fixed_names boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
BEGIN
    RETURN QUERY
    WITH RECURSIVE called (id, is_fixed) AS (
        SELECT oid, false FROM pg_proc WHERE oid::bigint >= 16384 AND (oid = ANY (function_ids)
            OR proname = ANY (function_names::name[]) AND has_schema_privilege(pronamespace, 'USAGE'))
        UNION
        SELECT callee.oid, is_fixed OR coalesce(caller.proconfig::text ~ 'search_path=', false)
        FROM called JOIN pg_proc AS caller ON caller.oid = id, LATERAL (
            SELECT oid FROM pg_proc WHERE oid::bigint >= 16384 AND pronamespace <> 'clonesafe_api'::regnamespace
                AND has_schema_privilege(pronamespace, 'USAGE') AND proname = ANY (ARRAY(
                SELECT coalesce(parts[1], lower(parts[2]))::name FROM regexp_matches(
                    coalesce(pg_get_function_sqlbody(caller.oid), caller.prosrc),
                    E'(?:"([^"]+)"|(\\w+))\\s*\\(', 'g') AS parts))
            OFFSET 0
        ) AS callee
    )
    SELECT coalesce(pg_get_function_sqlbody(id), prosrc) COLLATE "default", provolatile = 'v',
        (SELECT lanname NOT IN ('sql', 'plpgsql') FROM pg_language WHERE pg_language.oid = prolang),
        is_fixed OR prosqlbody IS NOT NULL OR coalesce(proconfig::text ~ 'search_path=', false)
    FROM called JOIN pg_proc ON pg_proc.oid = id;
END $$;

-- Returns a letter for each thing that the functions may do: w to write or lock, r to read a table,
-- n to notify, and s to use a sequence. PostgreSQL lets only a volatile function write or lock rows.
CREATE FUNCTION clonesafe_api.classify_routines(function_names text[], function_ids oid[]) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (
        SELECT concat(
            CASE WHEN bool_or(source ~* E'\\mpg_\\w*advisory|\\m(pg_)?notify\\M|\\mlo(_|write)\\w*\\s*\\(' OR is_volatile AND (is_compiled
                OR source ~* E'\\m(insert|update|delete|merge|truncate|share|lock|execute|call|create|alter|drop|refresh)\\M'))
                THEN 'w' END,
            CASE WHEN bool_or(source ~* E'(?<!\\mis distinct |\\mnot distinct )\\m(from|table|execute)\\M|_to_xml') THEN 'r' END,
            CASE WHEN bool_or(source ~* E'\\m(pg_)?notify\\M') THEN 'n' END,
            CASE WHEN bool_or(source ~* E'\\m(next|curr|last|set)val\\M') THEN 's' END)
        FROM (
            SELECT source, is_volatile, is_compiled FROM clonesafe_api.list_routines(function_names, function_ids)
            UNION ALL
            SELECT proname || '(', false, false FROM pg_proc
            WHERE proname = ANY (function_names::name[]) AND oid::bigint < 16384
        ) AS routine);
END $$;

-- Older hosts call this one, whose first definition would take the set_config below for a write.
CREATE OR REPLACE FUNCTION clonesafe_api.can_write(function_name text) RETURNS boolean
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT clonesafe_api.classify_routines(ARRAY[function_name], NULL) ~ 'w';
$$;

-- Returns the views and the tables with policies through which a plain query can write or lock.
CREATE FUNCTION clonesafe_api.list_locking_relations(relation_ids oid[]) RETURNS SETOF oid
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN QUERY
    SELECT relation_id FROM (
        SELECT ev_class, tableoid, oid, ev_action FROM pg_rewrite WHERE oid >= 16384 AND ev_type = '1'
        UNION ALL SELECT polrelid, tableoid, oid, polqual FROM pg_policy
    ) AS definition (relation_id, catalog_id, id, tree)
    WHERE CASE WHEN relation_id <> ALL (relation_ids) AND relation_ids IS NOT NULL THEN false
        ELSE tree::text LIKE '%:hasForUpdate true%' OR EXISTS (
            SELECT FROM pg_depend WHERE classid = catalog_id AND objid = id AND CASE
                WHEN refclassid = 'pg_proc'::regclass THEN clonesafe_api.classify_routines('{}', ARRAY[refobjid]) ~ 'w' END)
        END;
END $$;

-- Returns the IDs of the transaction and of its open savepoints, oldest first, and a row for each table that
-- it has locked for more than a read. Table 0 stands for the advisory locks. The row `views` follows if it
-- has used a locking relation.
CREATE FUNCTION clonesafe_api.list_table_usage() RETURNS SETOF text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN QUERY
    WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE pid = pg_backend_pid()),
    -- Without statistics, a value that always grows makes every statement a possible conflict.
    clock (count) AS (SELECT CASE WHEN NOT current_setting('track_counts')::boolean
        THEN (1000000 * extract(epoch FROM clock_timestamp()))::bigint END)
    (SELECT transactionid::text FROM locks WHERE locktype = 'transactionid' ORDER BY age(transactionid) DESC)
    UNION ALL
    SELECT concat_ws(' ', relation,
        coalesce((TABLE clock), pg_stat_get_xact_numscans(relation) + (
            SELECT coalesce(sum(pg_stat_get_xact_numscans(indexrelid)), 0) FROM pg_index WHERE indrelid = relation)),
        pg_stat_get_xact_blocks_fetched(relation) + pg_stat_get_xact_tuples_returned(relation),
        pg_stat_get_xact_tuples_inserted(relation),
        coalesce((TABLE clock), pg_stat_get_xact_tuples_updated(relation) + pg_stat_get_xact_tuples_deleted(relation)),
        count(*) FILTER (WHERE mode NOT IN ('RowShareLock', 'RowExclusiveLock', 'ShareUpdateExclusiveLock')),
        (bool_or(relhasrules) OR EXISTS (
            SELECT FROM pg_trigger WHERE tgrelid = relation AND CASE WHEN NOT tgisinternal AND NOT tginitdeferred
                THEN clonesafe_api.classify_routines('{}', ARRAY[tgfoid]) ~ '[wr]' END
        ))::integer)
    FROM locks JOIN pg_class ON oid = relation
    WHERE locktype = 'relation' AND mode <> 'AccessShareLock' AND relkind IN ('r', 'p', 'm', 'f')
    GROUP BY relation
    UNION ALL
    SELECT concat_ws(' ', '0 0 0 0 0', count(DISTINCT (classid, objid, objsubid)),
        EXISTS (SELECT FROM clonesafe_api.list_function_sources('%advisory%'))::integer)
    FROM locks WHERE locktype = 'advisory' HAVING count(*) > 0
    UNION ALL
    SELECT 'views' FROM clonesafe_api.list_locking_relations(ARRAY(
        SELECT relation FROM locks WHERE locktype = 'relation'));
END $$;

-- Describes the deferred triggers and constraints of a committing block's tables. They cannot run without those of open_ids.
CREATE FUNCTION clonesafe_api.classify_deferred_triggers(committed_ids oid[], open_ids oid[]) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT concat_ws(' ',
        CASE WHEN count(*) > 0 THEN 'defined' END,
        CASE WHEN bool_or(tgrelid = ANY (committed_ids)) THEN 'queued' END,
        CASE WHEN bool_or(CASE WHEN tgrelid = ANY (committed_ids)
            THEN clonesafe_api.classify_routines('{}', ARRAY[tgfoid]) ~ 'w' END) THEN 'writing' END,
        CASE WHEN bool_or(tgrelid = ANY (open_ids)) THEN 'shared' END)
    FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
    WHERE tgdeferrable AND pronamespace::regnamespace::text <> 'clonesafe';
$$;

-- No catalog lists custom settings or tells a local value from a session value. So this returns the commands
-- in the sources that may change one, with NULL for a name or a scope that is computed. One that is_observable
-- would call the set_config of this schema, if that preceded pg_catalog in the search_path.
CREATE FUNCTION clonesafe_api.list_setting_commands(statement text, function_names text[], function_ids oid[])
RETURNS TABLE (setting_name text, scope text, is_observable boolean) LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN QUERY
    WITH sources (code, is_fixed) AS MATERIALIZED (
        SELECT regexp_replace(regexp_replace(lower(source), E'--[^\\n]*', ' ', 'g'), E'\\mtime\\s+zone\\M', 'timezone =', 'g'),
            has_fixed_names
        FROM (
            SELECT statement, false UNION ALL
            SELECT source, has_fixed_names FROM clonesafe_api.list_routines(function_names, function_ids)
        ) AS routine (source, has_fixed_names) WHERE source ~* 'set'
    )
    SELECT substring(arguments, E'^\\s*''+([\\w.]+)''+\\s*(?:::\\s*\\w+\\s*)?,'),
        CASE substring(arguments, E'^(?:[^()]|\\((?:[^()]|\\([^()]*\\))*\\))*,'
            '\\s*(true|false|''+(?:true|false|t|f|on|off)''+)(?:::\\w+)?\\s*\\)') ~ 't|on'
            WHEN true THEN 'block' WHEN false THEN 'session' END,
        NOT is_fixed AND code !~ E'\\.\\s*"?set_config'
    FROM sources, regexp_split_to_table(code, E'\\mset_config"?\\s*\\(') WITH ORDINALITY AS part (arguments, number)
    WHERE number > 1
    UNION ALL
    SELECT coalesce(parts[2], parts[3]), CASE parts[1] WHEN 'local' THEN 'block' ELSE 'session' END, false
    FROM sources, regexp_matches(code, E'(?:^|[;''$]|\\m(?:begin|then|else|loop)\\M)\\s*'
        '(?:set\\s+(?:(local|session)\\s+)?([\\w.]+)\\s*(?:=|to\\M)|reset\\s+(\\w+\\.[\\w.]+))', 'g') AS parts
    UNION ALL
    SELECT NULL, CASE parts[1] WHEN 'local' THEN 'block' ELSE 'session' END, false
    FROM sources, regexp_matches(code,
        E'\\mexecute\\s+(?:format\\s*\\(\\s*)?''\\s*set\\s+(?:(local|session)\\s+)?[\\w.]*(?:%|''\\s*\\|\\|)', 'g') AS parts;
END $$;

-- The counts can include the backend's earlier transactions.
CREATE FUNCTION clonesafe_api.may_have_written(table_id oid) RETURNS boolean LANGUAGE sql
RETURN NOT pg_catalog.current_setting('track_counts')::boolean OR pg_catalog.pg_stat_get_xact_tuples_inserted(table_id)
    + pg_catalog.pg_stat_get_xact_tuples_updated(table_id) + pg_catalog.pg_stat_get_xact_tuples_deleted(table_id) > 0;

-- Returns the caller's deferrable constraints: all, or those of written tables. SET CONSTRAINTS cannot
-- defer one again whose name also belongs to one that is not deferrable.
CREATE FUNCTION clonesafe_api.list_checked_constraints(includes_all boolean)
RETURNS TABLE (constraint_name text, is_initially_deferred boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY
    SELECT format('%s.%I', connamespace::regnamespace, conname), bool_or(condeferred) FROM pg_constraint
    WHERE oid >= 16384 AND connamespace::regnamespace::text <> 'clonesafe'
        AND has_schema_privilege(connamespace, 'USAGE') AND NOT pg_is_other_temp_schema(connamespace)
    GROUP BY connamespace, conname HAVING bool_and(condeferrable) AND bool_or(condeferrable AND (includes_all
        OR clonesafe_api.may_have_written(conrelid) OR clonesafe_api.may_have_written(confrelid)));
END $$;

-- Returns the functions of the caller's triggers: all, or those of the tables that the backend has written.
CREATE FUNCTION clonesafe_api.list_trigger_functions(is_after_write boolean) RETURNS oid[]
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT ARRAY(
        SELECT DISTINCT tgfoid FROM pg_trigger WHERE NOT tgisinternal
            AND (SELECT pronamespace::regnamespace::text <> 'clonesafe' FROM pg_proc WHERE pg_proc.oid = tgfoid)
            -- A trigger for each statement also fires without a row, and a view has no statistics.
            AND (NOT is_after_write OR tgtype & 1 = 0 OR tgtype & 64 <> 0 OR clonesafe_api.may_have_written(tgrelid)));
$$;

-- The remaining routines have no SET clause, which would hide or revert the caller's search_path.

-- Checks the deferred constraints and runs the deferred triggers, as a COMMIT does, and restores their initial
-- modes. Returns whether the caller has any. Without restores_modes, those of unwritten tables are skipped.
CREATE FUNCTION clonesafe_api.check_deferred_constraints(restores_modes boolean) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    names pg_catalog.text;
    deferred_names pg_catalog.text;
BEGIN
    IF NOT EXISTS (SELECT FROM clonesafe_api.list_deferrable_constraints()) THEN
        RETURN false;
    END IF;
    -- The triggers run first, since they can write further tables.
    PERFORM clonesafe_api.run_deferred_triggers();
    SELECT pg_catalog.string_agg(constraint_name, ', '),
        pg_catalog.string_agg(constraint_name, ', ') FILTER (WHERE is_initially_deferred)
    INTO names, deferred_names FROM clonesafe_api.list_checked_constraints(restores_modes);
    IF names IS NOT NULL THEN
        EXECUTE pg_catalog.format('SET CONSTRAINTS %s IMMEDIATE', names);
    END IF;
    IF deferred_names IS NOT NULL THEN
        EXECUTE pg_catalog.format('SET CONSTRAINTS %s DEFERRED', deferred_names);
    END IF;
    RETURN true;
END $$;

CREATE FUNCTION clonesafe_api.format_setting(scope text, name text, value text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT pg_catalog.concat_ws(' ', scope, pg_catalog.encode(pg_catalog.convert_to(name, 'UTF8'), 'hex'),
        pg_catalog.encode(pg_catalog.convert_to(
            pg_catalog.replace(value, ', clonesafe_api, pg_catalog', ''), 'UTF8'), 'hex'));
$$;

-- Takes the place of the built-in function while watch_settings observes a statement. Its names are constants
-- because list_function_settings, which older hosts call, would take a literal for a change by the caller.
CREATE FUNCTION clonesafe_api.set_config(setting_name text, new_value text, is_local boolean) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    result pg_catalog.text := pg_catalog.set_config(setting_name, new_value, is_local);
    path_name CONSTANT pg_catalog.text := 'search_path';
    log_name CONSTANT pg_catalog.text := 'clonesafe.setting_changes';
BEGIN
    IF pg_catalog.lower(setting_name) = path_name AND result !~ 'pg_catalog' THEN
        PERFORM pg_catalog.set_config(path_name, coalesce(nullif(result, ''), '""') || ', clonesafe_api, pg_catalog', true);
    END IF;
    PERFORM pg_catalog.set_config(log_name, pg_catalog.concat_ws(',', pg_catalog.current_setting(log_name, true),
        clonesafe_api.format_setting(CASE WHEN is_local THEN 'block' ELSE 'session' END, setting_name, result)), true);
    RETURN result;
END $$;

-- Precedes a statement that can change settings. If the sources leave a name or a scope open, its calls of
-- set_config are observed. local_names have local values, which would hide an equal session value.
CREATE FUNCTION clonesafe_api.watch_settings(statement text, function_names text[], has_writes boolean, local_names text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    mode pg_catalog.text := 'none';
    path pg_catalog.text := pg_catalog.current_setting('search_path');
BEGIN
    IF statement <> '' OR EXISTS (
        SELECT FROM pg_catalog.pg_proc WHERE oid >= 16384 AND CASE
            WHEN pronamespace::pg_catalog.regnamespace::pg_catalog.text NOT IN ('clonesafe', 'clonesafe_api')
            THEN coalesce(pg_catalog.pg_get_function_sqlbody(oid), prosrc)
                ~* E'set_config|(^|[;''$]|\\m(begin|then|else|loop)\\M|--[^\\n]*\\n)\\s*(re)?set\\s' END
    ) THEN
        SELECT CASE WHEN pg_catalog.count(*) = 0 THEN 'idle'
            WHEN pg_catalog.bool_or(is_ambiguous) AND path !~ 'pg_catalog' THEN 'observed' ELSE 'static' END
        INTO mode FROM (
            SELECT pg_catalog.bool_or(is_observable) AND (setting_name IS NULL
                OR pg_catalog.bool_or(scope IS NULL) OR pg_catalog.bool_or(scope = 'session')
                    AND (pg_catalog.bool_or(scope = 'block') OR setting_name = ANY (local_names)))
            FROM clonesafe_api.list_setting_commands(statement, function_names,
                CASE WHEN has_writes OR function_names <> '{}' THEN clonesafe_api.list_trigger_functions(false) END)
            GROUP BY setting_name
        ) AS setting (is_ambiguous);
    END IF;
    IF mode = 'observed' THEN
        PERFORM pg_catalog.set_config('search_path', coalesce(nullif(path, ''), '""') || ', clonesafe_api, pg_catalog', true),
            pg_catalog.set_config('clonesafe.setting_changes', '', true);
    END IF;
    PERFORM pg_catalog.set_config('clonesafe.watch_mode', mode, true);
END $$;

-- Follows that statement, and returns the scope, name and value of each change. One that is known only from a
-- source, and so may not have run, has a fourth field. The only row is `none` if no function sets anything.
CREATE FUNCTION clonesafe_api.list_setting_changes(statement text, function_names text[], has_writes boolean)
RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
    mode pg_catalog.text := pg_catalog.current_setting('clonesafe.watch_mode', true);
BEGIN
    IF mode IN ('none', 'idle') THEN
        RETURN NEXT mode;
        RETURN;
    ELSIF mode = 'observed' THEN
        PERFORM pg_catalog.set_config('search_path',
            pg_catalog.replace(pg_catalog.current_setting('search_path'), ', clonesafe_api, pg_catalog', ''), true);
        -- A function's SET clause reverts a local value, so the current one is read.
        RETURN QUERY
        SELECT CASE WHEN change LIKE 'session %' THEN change
            ELSE clonesafe_api.format_setting('block', name, pg_catalog.current_setting(name, true)) END
        FROM pg_catalog.string_to_table(pg_catalog.current_setting('clonesafe.setting_changes'), ',') AS change,
            pg_catalog.convert_from(pg_catalog.decode(pg_catalog.split_part(change, ' ', 2), 'hex'), 'UTF8') AS name
        WHERE change <> '';
    END IF;
    RETURN QUERY
    SELECT clonesafe_api.format_setting(
        CASE WHEN pg_catalog.bool_and(scope IS NOT NULL) AND pg_catalog.min(scope) = pg_catalog.max(scope)
            THEN pg_catalog.min(scope) ELSE 'unknown' END,
        coalesce(setting_name, ''), coalesce(pg_catalog.current_setting(setting_name, true), '')) || ' source'
    FROM clonesafe_api.list_setting_commands(statement, function_names,
        CASE WHEN has_writes OR function_names <> '{}' THEN clonesafe_api.list_trigger_functions(true) END)
    WHERE (mode IS DISTINCT FROM 'observed' OR NOT is_observable)
        -- The text of a dynamic UPDATE can name a column like a built-in setting.
        AND (setting_name IS NULL OR setting_name LIKE '%.%' OR setting_name = 'role' OR setting_name IN (
            SELECT pg_catalog.lower(name) FROM pg_catalog.pg_settings WHERE source = 'session'))
    GROUP BY setting_name;
END $$;

CREATE FUNCTION clonesafe_api.reset_settings() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RESET ALL;
END $$;
