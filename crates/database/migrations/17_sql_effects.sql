-- Routines that tell the SQL endpoint what a statement has done or can do: see docs/sql.md. They have the
-- caller's privileges. OIDs below 16384 are built in.

-- Removes each comment, and each literal unless keeps_literals. A source with other kinds of
-- quotation stays as it is.
CREATE FUNCTION clonesafe_api.strip_source(source text, keeps_literals boolean) RETURNS text
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
    RETURN CASE WHEN source ~ E'\\$\\w*\\$|\\\\''' THEN source ELSE regexp_replace(source,
        E'(''[^'']*'')|("[^"]*")|--[^\\n]*|/\\*(?:[^*]|\\*+[^*/])*\\*+/',
        CASE WHEN keeps_literals THEN E'\\1\\2' ELSE E'\\2 ' END, 'g') END;
END $body$;

-- Returns the given functions and those that they call. The name of a call in a function with has_fixed_names
-- is not resolved by the caller's search_path.
CREATE FUNCTION clonesafe_api.list_routines(function_names text[], function_ids oid[])
RETURNS TABLE (source text, is_volatile boolean, is_compiled boolean, has_fixed_names boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off SET jit = off AS $$
BEGIN
    RETURN QUERY
    WITH RECURSIVE called (id, is_fixed, has_definer) AS (
        SELECT oid, false, false FROM pg_proc WHERE oid::bigint >= 16384 AND (oid = ANY (function_ids)
            OR proname = ANY (function_names::name[]) AND has_schema_privilege(pronamespace, 'USAGE'))
        UNION
        SELECT callee.oid, is_fixed OR coalesce(caller.proconfig::text ~ 'search_path=', false),
            has_definer OR caller.prosecdef
        FROM called JOIN pg_proc AS caller ON caller.oid = id, LATERAL (
            SELECT oid FROM pg_proc WHERE oid::bigint >= 16384 AND pronamespace <> 'clonesafe_api'::regnamespace
                AND (has_definer OR caller.prosecdef OR has_schema_privilege(pronamespace, 'USAGE')) AND proname = ANY (ARRAY(
                SELECT coalesce(parts[1], lower(parts[2]))::name FROM regexp_matches(
                    clonesafe_api.strip_source(coalesce(pg_get_function_sqlbody(caller.oid), caller.prosrc), true),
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
            CASE WHEN bool_or(source ~* E'\\mpg_(try_)?advisory_(xact_)?lock|\\m(pg_)?notify\\M|\\mlo(_|write)\\w*\\s*\\(' OR is_volatile AND (is_compiled
                OR source ~* E'\\m(insert|update|delete|merge|truncate|share|lock|execute|call|create|alter|drop|refresh)\\M'))
                THEN 'w' END,
            CASE WHEN bool_or(source ~* E'(?<!\\mis distinct |\\mnot distinct )\\m(from|table|execute)\\M|_to_xml') THEN 'r' END,
            CASE WHEN bool_or(source ~* E'\\m(pg_)?notify\\M') THEN 'n' END,
            CASE WHEN bool_or(source ~* E'\\m(next|curr|last|set)val\\M') THEN 's' END)
        FROM (
            SELECT clonesafe_api.strip_source(source, source ~* E'\\mexecute\\M') AS source, is_volatile, is_compiled
            FROM clonesafe_api.list_routines(function_names, function_ids)
            UNION ALL
            SELECT proname || '(', false, false FROM pg_proc
            WHERE proname = ANY (function_names::name[]) AND oid::bigint < 16384
        ) AS routine);
END $$;

-- Older hosts call this one, whose first definition would take the set_config below for a write.
CREATE OR REPLACE FUNCTION clonesafe_api.can_write(function_name text) RETURNS boolean
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT clonesafe_api.classify_routines(ARRAY[function_name], NULL) ~ 'w' OR EXISTS (
        SELECT FROM pg_proc AS routine, pg_proc AS callee
        WHERE routine.proname = function_name::name AND routine.provolatile = 'v' AND routine.oid >= 16384
            AND callee.oid >= 16384 AND callee.provolatile = 'v' AND callee.pronamespace <> 'clonesafe_api'::regnamespace
            AND strpos(lower(routine.prosrc), lower(callee.proname)) > 0);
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
        ))::integer,
        -- A write can change other columns or rows of the table than those that its text names.
        (bool_or(relrowsecurity OR relispartition OR relhassubclass)
            OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND NOT tgisinternal)
            OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND attgenerated <> '')
            OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = relation)
            OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = relation AND ARRAY[confupdtype, confdeltype] && '{c,n,d}')
            OR EXISTS (SELECT FROM locks JOIN pg_class ON oid = relation WHERE relkind = 'v' AND mode = 'RowExclusiveLock')
        )::integer)
    FROM locks JOIN pg_class ON oid = relation
    WHERE locktype = 'relation' AND mode <> 'AccessShareLock' AND relkind IN ('r', 'p', 'm', 'f')
    GROUP BY relation
    UNION ALL
    SELECT concat_ws(' ', '0 0 0 0 0', count(DISTINCT (classid, objid, objsubid)),
        EXISTS (SELECT FROM clonesafe_api.list_function_sources('%advisory%'))::integer, 0)
    FROM locks WHERE locktype = 'advisory' HAVING count(*) > 0
    UNION ALL
    SELECT 'views' FROM clonesafe_api.list_locking_relations(ARRAY(
        SELECT relation FROM locks WHERE locktype = 'relation'));
END $$;

-- Returns `call` if one of the names is a function's, which `row.name` calls with the whole row. Returns `savepoints`
-- if any function can start a subtransaction, whose rows have an ID that no lock shows afterwards.
CREATE FUNCTION clonesafe_api.list_hidden_code(names text[]) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT 'call' WHERE EXISTS (SELECT FROM pg_proc WHERE proname = ANY (names::name[]) AND oid >= 16384 AND pronargs > 0)
    UNION ALL
    SELECT 'savepoints' WHERE EXISTS (
        SELECT FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
        WHERE pg_proc.oid >= 16384 AND pronamespace::regnamespace::text NOT IN ('clonesafe', 'clonesafe_api')
            AND (lanname NOT IN ('sql', 'plpgsql', 'c', 'internal') OR prosrc ILIKE '%exception%when%'));
$$;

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
SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY
    WITH sources (code, is_fixed) AS MATERIALIZED (
        SELECT regexp_replace(clonesafe_api.strip_source(lower(source), true), E'\\mtime\\s+zone\\M', 'timezone =', 'g'),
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
        NOT is_fixed AND code !~ E'\\.\\s*"?set_config' AND NOT EXISTS (
            SELECT FROM sources WHERE code ~ E'\\m(re)?set\\s+(local\\s+|session\\s+)?(search_path|schema)')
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

CREATE FUNCTION clonesafe_api.count_writes(table_id oid) RETURNS bigint LANGUAGE sql
RETURN pg_catalog.pg_stat_get_xact_tuples_inserted(table_id) + pg_catalog.pg_stat_get_xact_tuples_updated(table_id)
    + pg_catalog.pg_stat_get_xact_tuples_deleted(table_id);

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
        OR NOT current_setting('track_counts')::boolean
        OR clonesafe_api.count_writes(conrelid) + clonesafe_api.count_writes(confrelid) > 0));
END $$;

-- Returns the OID and the number of written rows of each table that has a trigger.
CREATE FUNCTION clonesafe_api.list_write_counts() RETURNS text[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN ARRAY(
        SELECT concat_ws(' ', tgrelid, clonesafe_api.count_writes(tgrelid)) FROM pg_trigger
        WHERE NOT tgisinternal AND clonesafe_api.count_writes(tgrelid) > 0);
END $$;

-- Returns the functions of the triggers on table_names, on the tables that the given functions name, and on
-- those that were written since old_counts, unless that is NULL.
CREATE FUNCTION clonesafe_api.list_trigger_functions(table_names text[], function_names text[], old_counts text[])
RETURNS oid[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
DECLARE
    table_ids oid[];
BEGIN
    IF function_names <> '{}' THEN
        table_names := table_names || ARRAY(
            SELECT lower(parts[1]) FROM clonesafe_api.list_routines(function_names, NULL), regexp_matches(source,
                E'\\m(?:into|update|delete\\s+from|truncate)\\s+(?:\\S+\\.)?"?(\\w+)', 'gi') AS parts);
    END IF;
    table_ids := ARRAY(SELECT oid FROM pg_class WHERE relname = ANY (table_names::name[]) AND relhastriggers);
    IF old_counts IS NOT NULL THEN
        table_ids := table_ids || ARRAY(
            SELECT split_part(entry, ' ', 1)::oid FROM unnest(clonesafe_api.list_write_counts()) AS entry
            WHERE entry <> ALL (old_counts));
    END IF;
    RETURN ARRAY(
        SELECT tgfoid FROM pg_trigger WHERE tgrelid = ANY (table_ids) AND NOT tgisinternal
            AND (SELECT pronamespace::regnamespace::text <> 'clonesafe' FROM pg_proc WHERE pg_proc.oid = tgfoid));
END $$;

-- Returns whether an object of these schemas could hide a built-in one or a routine of this schema.
CREATE FUNCTION clonesafe_api.has_homonyms(schema_names name[]) RETURNS boolean
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET enable_hashjoin = off SET enable_mergejoin = off
SET jit = off AS $$
    WITH schemas (id) AS (SELECT oid FROM pg_namespace WHERE nspname = ANY (schema_names) AND nspname <> 'pg_catalog')
    SELECT EXISTS (
        SELECT FROM pg_proc AS own JOIN pg_proc AS other USING (proname)
        WHERE own.oid >= 16384 AND own.pronamespace IN (TABLE schemas)
            AND other.pronamespace IN ('pg_catalog'::regnamespace, 'clonesafe_api'::regnamespace)
            AND (own.proargtypes = other.proargtypes OR own.provariadic <> 0 OR own.pronargdefaults + other.pronargdefaults > 0)
    ) OR EXISTS (
        SELECT FROM pg_operator AS own JOIN pg_operator AS other USING (oprname, oprleft, oprright)
        WHERE own.oid >= 16384 AND own.oprnamespace IN (TABLE schemas) AND other.oid < 16384
    ) OR EXISTS (
        SELECT FROM pg_type AS own JOIN pg_type AS other USING (typname)
        WHERE own.oid >= 16384 AND own.typnamespace IN (TABLE schemas) AND other.typnamespace = 'pg_catalog'::regnamespace
    ) OR NOT EXISTS (TABLE schemas);
$$;

-- Returns whether a statement that has called these functions may have read a setting other than in its own text.
CREATE FUNCTION clonesafe_api.may_have_read_settings(function_names text[]) RETURNS boolean
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    WITH definitions (catalog_id, id, tree) AS (
        SELECT catalog_id, id, tree FROM (
            SELECT ev_class, tableoid, oid, ev_action::text FROM pg_rewrite WHERE oid >= 16384
            UNION ALL SELECT polrelid, tableoid, oid, concat(polqual, polwithcheck) FROM pg_policy
            UNION ALL SELECT adrelid, tableoid, oid, adbin::text FROM pg_attrdef
            UNION ALL SELECT conrelid, tableoid, oid, conbin::text FROM pg_constraint
            UNION ALL SELECT tgrelid, tableoid, oid, tgqual::text FROM pg_trigger
        ) AS definition (relation_id, catalog_id, id, tree)
        WHERE relation_id IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid())
            AND relation_id NOT IN (SELECT oid FROM pg_class WHERE relnamespace::regnamespace::text = 'clonesafe')
    )
    SELECT EXISTS (
        SELECT FROM definitions, pg_proc WHERE proname = 'current_setting' AND tree LIKE '%:funcid ' || pg_proc.oid || ' %'
    ) OR EXISTS (
        SELECT FROM clonesafe_api.list_routines(function_names, ARRAY(
            SELECT refobjid FROM definitions JOIN pg_depend ON classid = catalog_id AND objid = id
            WHERE refclassid = 'pg_proc'::regclass))
        WHERE source ~* E'current_setting|\\mshow\\M'
    );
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

-- Returns a search_path in which this schema precedes pg_catalog. restore_path undoes that.
CREATE FUNCTION clonesafe_api.extend_path(path text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN CASE WHEN path ~ 'clonesafe_api' THEN path
    WHEN path ~ 'pg_catalog' THEN pg_catalog.regexp_replace(path, '("?pg_catalog)', E'"clonesafe_api", \\1')
    ELSE coalesce(nullif(path, ''), '""') || ', clonesafe_api, pg_catalog' END;

CREATE FUNCTION clonesafe_api.restore_path(path text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN pg_catalog.regexp_replace(path, '"clonesafe_api", |, clonesafe_api, pg_catalog', '');

CREATE FUNCTION clonesafe_api.format_setting(scope text, name text, value text) RETURNS text LANGUAGE sql STABLE
RETURN pg_catalog.concat_ws(' ', scope, pg_catalog.encode(pg_catalog.convert_to(name, 'UTF8'), 'hex'),
    pg_catalog.encode(pg_catalog.convert_to(clonesafe_api.restore_path(value), 'UTF8'), 'hex'));

-- Takes the place of the built-in function while watch_settings observes a statement. Its names are constants
-- because list_function_settings, which older hosts call, would take a literal for a change by the caller.
CREATE FUNCTION clonesafe_api.set_config(setting_name text, new_value text, is_local boolean) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    result pg_catalog.text := pg_catalog.set_config(setting_name, new_value, is_local);
    path_name CONSTANT pg_catalog.text := 'search_path';
    log_name CONSTANT pg_catalog.text := 'clonesafe.setting_changes';
    scope pg_catalog.text := CASE WHEN is_local THEN 'block' ELSE 'session' END;
BEGIN
    IF pg_catalog.lower(setting_name) = path_name THEN
        PERFORM pg_catalog.set_config(path_name, clonesafe_api.extend_path(result), true);
    END IF;
    -- Only the last change of a name in each scope is kept.
    PERFORM pg_catalog.set_config(log_name, pg_catalog.concat_ws(',',
        pg_catalog.regexp_replace(pg_catalog.current_setting(log_name, true),
            ',' || clonesafe_api.format_setting(scope, setting_name, '') || '[0-9a-f]*', ''),
        clonesafe_api.format_setting(scope, setting_name, result)), true);
    RETURN result;
END $$;

-- Precedes a statement that can change settings. If the sources leave a name or a scope open, its calls of
-- set_config are observed. local_names have local values, which would hide an equal session value.
CREATE FUNCTION clonesafe_api.watch_settings(statement text, function_names text[], table_names text[], local_names text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    mode pg_catalog.text := 'static';
    function_ids pg_catalog.oid[];
BEGIN
    IF statement = '' AND NOT EXISTS (
        SELECT FROM pg_catalog.pg_proc WHERE oid >= 16384
            AND pronamespace::pg_catalog.regnamespace::pg_catalog.text NOT IN ('clonesafe', 'clonesafe_api')
    ) THEN
        mode := 'none';
    ELSE
        PERFORM pg_catalog.set_config('clonesafe.write_counts', clonesafe_api.list_write_counts()::pg_catalog.text, true);
        function_ids := clonesafe_api.list_trigger_functions(table_names, function_names, NULL);
        IF statement <> '' OR function_names <> '{}' OR function_ids <> '{}' THEN
            PERFORM FROM clonesafe_api.list_setting_commands(statement, function_names, function_ids)
            GROUP BY setting_name HAVING pg_catalog.bool_or(is_observable) AND (setting_name IS NULL
                OR pg_catalog.bool_or(scope IS NULL) OR pg_catalog.bool_or(scope = 'session')
                    AND (pg_catalog.bool_or(scope = 'block') OR setting_name = ANY (local_names)));
            IF FOUND AND NOT clonesafe_api.has_homonyms(pg_catalog.current_schemas(false)) THEN
                mode := 'observed';
            END IF;
        END IF;
    END IF;
    IF mode = 'observed' THEN
        PERFORM pg_catalog.set_config('search_path', clonesafe_api.extend_path(pg_catalog.current_setting('search_path')), true),
            pg_catalog.set_config('clonesafe.setting_changes', '', true);
    END IF;
    PERFORM pg_catalog.set_config('clonesafe.watch_mode', mode, true);
END $$;

-- Follows that statement, and returns the scope, name and value of each change. One that is known only from a
-- source, and so may not have run, has a fourth field. The only row is `none` if the database has no function.
CREATE FUNCTION clonesafe_api.list_setting_changes(statement text, function_names text[], table_names text[])
RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
    mode pg_catalog.text := pg_catalog.current_setting('clonesafe.watch_mode', true);
    function_ids pg_catalog.oid[];
BEGIN
    IF mode = 'none' THEN
        RETURN NEXT mode;
        RETURN;
    ELSIF mode = 'observed' THEN
        PERFORM pg_catalog.set_config('search_path',
            clonesafe_api.restore_path(pg_catalog.current_setting('search_path')), true);
        RETURN NEXT mode;
        -- A function's SET clause reverts a local value, so the current one is read.
        RETURN QUERY
        SELECT CASE WHEN change LIKE 'session %' THEN change
            ELSE clonesafe_api.format_setting('block', name, pg_catalog.current_setting(name, true)) END
        FROM pg_catalog.string_to_table(pg_catalog.current_setting('clonesafe.setting_changes'), ',') AS change,
            pg_catalog.convert_from(pg_catalog.decode(pg_catalog.split_part(change, ' ', 2), 'hex'), 'UTF8') AS name
        WHERE change <> '';
    END IF;
    function_ids := clonesafe_api.list_trigger_functions(table_names, function_names,
        nullif(pg_catalog.current_setting('clonesafe.write_counts', true), '')::pg_catalog.text[]);
    IF statement = '' AND function_names = '{}' AND function_ids = '{}' THEN
        RETURN;
    END IF;
    RETURN QUERY
    SELECT clonesafe_api.format_setting(
        CASE WHEN pg_catalog.bool_and(scope IS NOT NULL) AND pg_catalog.min(scope) = pg_catalog.max(scope)
            THEN pg_catalog.min(scope) ELSE 'unknown' END,
        coalesce(setting_name, ''), coalesce(pg_catalog.current_setting(setting_name, true), '')) || ' source'
    FROM clonesafe_api.list_setting_commands(statement, function_names, function_ids)
    WHERE (mode IS DISTINCT FROM 'observed' OR NOT is_observable)
        -- The text of a dynamic UPDATE can name a column like a built-in setting.
        AND (setting_name IS NULL OR setting_name LIKE '%.%' OR setting_name = 'role' OR setting_name IN (
            SELECT pg_catalog.lower(name) FROM pg_catalog.pg_settings WHERE source = 'session'))
    GROUP BY setting_name;
END $$;

-- Keeps the limit that limit_timeouts has set.
CREATE FUNCTION clonesafe_api.reset_settings() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    timeout pg_catalog.text := pg_catalog.current_setting('idle_in_transaction_session_timeout');
BEGIN
    RESET ALL;
    PERFORM pg_catalog.set_config('statement_timeout', timeout, true),
        pg_catalog.set_config('idle_in_transaction_session_timeout', timeout, true);
END $$;
