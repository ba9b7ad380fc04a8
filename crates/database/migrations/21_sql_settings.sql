-- Routines that find what a statement has done through code that its text does not name: see
-- docs/sql.md. They have the caller's privileges. OIDs below 16384 are built in.

-- Returns each stored expression with the relation whose use evaluates it. A domain has no such relation.
CREATE FUNCTION clonesafe_api.list_expressions()
RETURNS TABLE (catalog_id oid, id oid, version text, relation_id oid, is_read boolean, tree text) LANGUAGE sql STABLE AS $$
    SELECT tableoid, oid, concat(xmin, ctid), ev_class, ev_type = '1', concat(ev_qual, ev_action) FROM pg_catalog.pg_rewrite
    WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, concat(xmin, ctid), polrelid, true, concat(polqual, polwithcheck) FROM pg_catalog.pg_policy
    UNION ALL SELECT tableoid, oid, concat(xmin, ctid), adrelid, false, adbin::text FROM pg_catalog.pg_attrdef
    UNION ALL SELECT tableoid, oid, concat(xmin, ctid), tgrelid, false, tgqual::text FROM pg_catalog.pg_trigger
    UNION ALL SELECT tableoid, oid, concat(xmin, ctid), nullif(conrelid, 0), false, conbin::text FROM pg_catalog.pg_constraint
    WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, concat(xmin, ctid), NULL, false, typdefaultbin::text FROM pg_catalog.pg_type WHERE oid >= 16384;
$$;

-- Returns the text of one of those expressions. That locks the tables which it names.
CREATE FUNCTION clonesafe_api.get_expression_source(catalog_id oid, id oid) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT CASE catalog_id::regclass::text
        WHEN 'pg_rewrite' THEN pg_get_ruledef(id)
        WHEN 'pg_trigger' THEN pg_get_triggerdef(id)
        WHEN 'pg_constraint' THEN pg_get_constraintdef(id)
        WHEN 'pg_attrdef' THEN (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE oid = id)
        WHEN 'pg_type' THEN (SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid = id)
        WHEN 'pg_policy' THEN (SELECT concat_ws(';', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
            FROM pg_policy WHERE oid = id) END;
$$;

-- Returns whether a parse tree calls the built-in set_config, on which pg_depend records no dependency.
CREATE FUNCTION clonesafe_api.has_setting_call(tree text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN tree LIKE '%:funcid 2078 %';

-- Returns the routines that can change a setting, themselves or through their calls.
CREATE FUNCTION clonesafe_api.list_setter_ids() RETURNS oid[]
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $body$
    WITH RECURSIVE routines AS MATERIALIZED (
        SELECT oid AS id, lower(proname) AS name, lower(prosrc) AS source, prosqlbody FROM pg_proc
        WHERE oid >= 16384 AND pronamespace::regnamespace::text NOT IN ('clonesafe', 'clonesafe_api')
    ), setters (id, name) AS (
        SELECT id, name FROM routines WHERE CASE
            WHEN source ~ E'set_config|(?:^|[;''$/]|begin|then|else|loop|--[^\\n]*)\\s*(?:re)?set\\s'
            THEN EXISTS (SELECT FROM clonesafe_api.list_setting_commands(source COLLATE "default", '{}', NULL))
            ELSE clonesafe_api.has_setting_call(prosqlbody::text) END
        UNION
        SELECT caller.id, caller.name FROM setters JOIN routines AS caller ON CASE
            WHEN strpos(source, setters.name) > 0 THEN setters.name ~ E'\\W' OR source ~ concat(E'\\m', setters.name, E'\\M')
            WHEN prosqlbody IS NOT NULL THEN prosqlbody::text LIKE concat('%funcid ', setters.id, ' %') END
    )
    SELECT ARRAY(SELECT id FROM setters);
$body$;

-- Returns whether the caller may read a setting of this name, now or once it is defined.
CREATE FUNCTION clonesafe_api.is_readable_setting(setting_name text) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN current_setting(setting_name, true) IS NOT NULL OR setting_name LIKE '%.%';
EXCEPTION WHEN insufficient_privilege THEN
    RETURN false;
END $$;

-- Returns whether a source or a parse tree calls a function that takes a session-level advisory lock.
CREATE FUNCTION clonesafe_api.has_session_lock_call(code text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN code ~* 'pg_(try_)?advisory_lock|:funcid 288[0-36-9] ';

-- Refuses a statement that has left a session lock, which the backend's reset would release unnoticed. Only an unlock
-- tells such a lock from one of the transaction, which it leaves alone.
CREATE FUNCTION clonesafe_api.refuse_session_locks() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
BEGIN
    IF EXISTS (
        SELECT FROM pg_locks WHERE CASE
            WHEN pid <> pg_backend_pid() OR locktype <> 'advisory' OR pid IS NULL THEN false
            WHEN objsubid = 1 AND mode = 'ShareLock' THEN pg_advisory_unlock_shared(classid::bigint << 32 | objid::bigint)
            WHEN objsubid = 1 THEN pg_advisory_unlock(classid::bigint << 32 | objid::bigint)
            WHEN NOT has_function_privilege('pg_advisory_unlock(integer, integer)', 'EXECUTE') THEN false
            ELSE clonesafe_api.release_two_key_lock(classid::integer, objid::integer, mode = 'ShareLock') END
    ) THEN
        PERFORM pg_advisory_unlock_all();
        RAISE feature_not_supported USING MESSAGE = 'a routine has taken a session-level advisory lock, which is not '
            'supported; use a transaction-level one, which lasts until the invocation ends';
    END IF;
END $$;

-- The privilege for a call is checked even in a branch that does not run.
CREATE FUNCTION clonesafe_api.release_two_key_lock(first integer, second integer, is_shared boolean) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN CASE WHEN is_shared THEN pg_advisory_unlock_shared(first, second) ELSE pg_advisory_unlock(first, second) END;
END $$;

-- Returns a value that changes with any code that can change a setting. A changed default or check gets a new OID, so
-- those up to last_id are only counted. Later ones, as of a temporary table, count if they call set_config or are many.
CREATE FUNCTION clonesafe_api.compute_fingerprint(last_id oid) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN (SELECT sum(hashtextextended(version, 0)) FROM (
        SELECT concat(xmin, ctid) FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT concat(xmin, ctid) FROM pg_namespace
        UNION ALL SELECT concat(xmin, ctid) FROM pg_depend WHERE refclassid = 'pg_proc'::regclass
        UNION ALL SELECT concat_ws(' ', sum(oid::bigint) FILTER (WHERE oid <= last_id), count(*) FILTER (WHERE oid > last_id) / 256)
        FROM (SELECT oid FROM pg_attrdef UNION ALL SELECT oid FROM pg_constraint) AS expression
        UNION ALL SELECT version FROM clonesafe_api.list_expressions() WHERE CASE
            WHEN id <= last_id AND catalog_id IN ('pg_attrdef'::regclass::oid, 'pg_constraint'::regclass::oid) THEN false
            WHEN catalog_id = 'pg_rewrite'::regclass THEN true
            ELSE clonesafe_api.has_setting_call(tree) END
    ) AS entry (version));
END $$;

-- Describes all code in the database that can change a setting, or returns `known` if its fingerprint is current.
--   scopes: the scope of each constant name in the routines that the caller can name.
--   has_session_locks: some code can take a session lock.
--   has_folded_settings: a plan can depend on a setting that the endpoint does not know before the statement.
--   users: the objects that run such code without a call in the statement, with the relations that they belong to.
CREATE FUNCTION clonesafe_api.describe_setters(known jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    fingerprint text;
    last_id oid;
    format_pattern CONSTANT text := '(^|[{,"])(timezone|datestyle|intervalstyle|extra_float_digits|bytea_output)(=|$)';
    setter_ids oid[];
    visible_ids oid[];
    scopes jsonb;
    users jsonb;
    has_session_locks boolean;
BEGIN
    IF known ->> 'fingerprint' = clonesafe_api.compute_fingerprint((known ->> 'last_id')::oid) THEN
        RETURN known;
    END IF;
    last_id := greatest((SELECT max(oid) FROM pg_attrdef), (SELECT max(oid) FROM pg_constraint));
    fingerprint := clonesafe_api.compute_fingerprint(last_id);
    setter_ids := clonesafe_api.list_setter_ids();
    visible_ids := ARRAY(SELECT oid FROM pg_proc WHERE oid = ANY (setter_ids) AND has_schema_privilege(pronamespace, 'USAGE'));
    WITH commands AS MATERIALIZED (SELECT * FROM clonesafe_api.list_setting_commands('', '{}', visible_ids))
    SELECT jsonb_object_agg(name, (
        SELECT CASE WHEN count(DISTINCT coalesce(scope, 'unknown')) = 1 THEN min(scope) END
        FROM commands WHERE coalesce(setting_name, name) = name))
    INTO scopes FROM (SELECT DISTINCT setting_name FROM commands) AS names (name)
    WHERE name NOT LIKE 'transaction%' AND clonesafe_api.is_readable_setting(name);
    SELECT jsonb_agg(entry) INTO users FROM (
        SELECT function_id, catalog_id, id, is_read, array_agg(relation_id) FILTER (WHERE relation_id IS NOT NULL) AS relation_ids
        FROM (
            SELECT NULL::oid AS function_id, catalog_id, id, is_read, relation_id FROM clonesafe_api.list_expressions()
            WHERE clonesafe_api.has_setting_call(tree)
            UNION ALL
            SELECT refobjid, NULL, NULL, is_read, CASE WHEN classid = 'pg_class'::regclass THEN objid ELSE relation_id END
            FROM pg_depend LEFT JOIN clonesafe_api.list_expressions() ON (catalog_id, id) = (classid, objid)
            WHERE refclassid = 'pg_proc'::regclass AND refobjid = ANY (setter_ids) AND CASE classid::regclass::text
                WHEN 'pg_proc' THEN refobjid = ANY (visible_ids) AND objid IN (SELECT aggfnoid FROM pg_aggregate)
                -- The counts of written rows show whether an AFTER ROW trigger can have run.
                WHEN 'pg_trigger' THEN NOT EXISTS (SELECT FROM pg_trigger WHERE oid = objid AND tgfoid = refobjid AND tgtype & 67 = 1)
                ELSE relation_id IS NOT NULL OR refobjid = ANY (visible_ids) END
        ) AS entry
        WHERE relation_id IS NOT NULL OR catalog_id IS NULL OR has_schema_privilege(coalesce(
            (SELECT typnamespace FROM pg_type WHERE (tableoid, oid) = (catalog_id, id)),
            (SELECT connamespace FROM pg_constraint WHERE oid = id)), 'USAGE')
        GROUP BY function_id, catalog_id, id, is_read, relation_id IS NULL
    ) AS entry;
    has_session_locks := EXISTS (
        SELECT FROM pg_proc WHERE oid >= 16384 AND pronamespace::regnamespace::text NOT IN ('clonesafe', 'clonesafe_api')
            AND clonesafe_api.has_session_lock_call(concat(prosrc, prosqlbody))
        UNION ALL
        SELECT FROM pg_rewrite WHERE oid >= 16384 AND clonesafe_api.has_session_lock_call(ev_action::text));
    RETURN jsonb_build_object('fingerprint', fingerprint, 'last_id', last_id, 'has_session_locks', has_session_locks,
        'has_folded_settings', EXISTS (
            SELECT FROM clonesafe_api.list_routines('{}', ARRAY(
                SELECT oid FROM pg_proc WHERE oid >= 16384 AND provolatile = 'i' AND probin IS NULL
                    AND pronamespace <> 'clonesafe_api'::regnamespace
                    AND (has_schema_privilege(pronamespace, 'USAGE') OR NOT starts_with(pronamespace::regnamespace::text, 'fn_'))))
            WHERE source ~* E'current_setting|\\mshow\\M'
            UNION ALL
            SELECT FROM pg_proc WHERE oid >= 16384 AND pronamespace::regnamespace::text NOT IN ('clonesafe', 'clonesafe_api')
                AND proconfig::text ~* format_pattern AND has_schema_privilege(pronamespace, 'USAGE')
            UNION ALL
            SELECT FROM jsonb_object_keys(scopes) AS name WHERE name ~ format_pattern),
        'has_code', setter_ids <> '{}' OR users IS NOT NULL OR has_session_locks,
        'scopes', coalesce(scopes, '{}'), 'users', coalesce(users, '[]'));
END $$;

-- Returns the routines and the text of the expressions among `users` that the transaction can have run. It holds
-- a lock on each relation that it has used in any way, until a rollback, which also undoes the settings.
CREATE FUNCTION clonesafe_api.find_indirect_code(users jsonb, kind text, function_names text[],
    OUT function_ids oid[], OUT source text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    may_write boolean := kind IN ('write', 'commit');
BEGIN
    IF NOT may_write AND function_names <> '{}' THEN
        may_write := clonesafe_api.classify_routines(function_names, NULL) ~ 'w';
    END IF;
    WITH locks AS MATERIALIZED (SELECT relation, mode FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation')
    SELECT array_agg(function_id) FILTER (WHERE function_id IS NOT NULL),
        string_agg(CASE WHEN id IS NOT NULL THEN clonesafe_api.get_expression_source(catalog_id, id) END, ';')
    INTO function_ids, source
    FROM jsonb_to_recordset(users) AS entry (function_id oid, catalog_id oid, id oid, is_read boolean, relation_ids oid[])
    WHERE CASE WHEN relation_ids IS NULL THEN true
        WHEN may_write OR is_read AND (kind = 'read' OR function_names <> '{}') THEN EXISTS (
            SELECT FROM locks WHERE relation = ANY (relation_ids) AND (is_read OR mode NOT IN ('AccessShareLock', 'RowShareLock'))) END;
END $$;

-- Returns the routines of the deferrable triggers on written tables, and of the triggers that those can fire.
CREATE FUNCTION clonesafe_api.list_deferred_functions() RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    function_ids oid[] := ARRAY(
        SELECT tgfoid FROM pg_trigger WHERE tgdeferrable AND NOT tgisinternal AND clonesafe_api.count_writes(tgrelid) > 0
            AND (SELECT pronamespace::regnamespace::text <> 'clonesafe' FROM pg_proc WHERE pg_proc.oid = tgfoid));
BEGIN
    RETURN CASE WHEN function_ids = '{}' THEN function_ids
        ELSE function_ids || clonesafe_api.list_fired_functions('{}', function_ids, false) END;
END $$;

-- Returns the routines of the triggers on the tables that the given routines write by name. With is_path_fixed, only
-- writers with a search_path of their own count, which those triggers inherit.
CREATE FUNCTION clonesafe_api.list_fired_functions(function_names text[], function_ids oid[], is_path_fixed boolean)
RETURNS oid[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN clonesafe_api.list_trigger_functions(ARRAY(
        SELECT lower(parts[1]) FROM clonesafe_api.list_routines(function_names, function_ids),
            regexp_matches(source, E'\\m(?:into|update|from|truncate)\\s+(?:\\S+\\.)?"?(\\w+)', 'gi') AS parts
        WHERE has_fixed_names OR NOT is_path_fixed), '{}', NULL);
END $$;

-- Returns whether each of these sources that changes setting_name has no branch, and changes it last for the session.
CREATE FUNCTION clonesafe_api.ends_in_session_scope(name text, statement text, function_names text[], function_ids oid[])
RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
    SELECT bool_and(is_final) FROM (
        SELECT statement UNION ALL SELECT source FROM clonesafe_api.list_routines(function_names, function_ids)
    ) AS routine (source), LATERAL (
        SELECT scope IS NOT DISTINCT FROM 'session' AND source !~* E'\\m(if|case|loop|exception|return|exit|execute)\\M'
            AND command ~* E'^\\s*((perform|select)\\s+[\\w.]*set_config\\s*\\(|(re)?set\\s)' AND command !~* E'\\m(from|where|limit)\\M'
        FROM string_to_table(clonesafe_api.strip_source(source, true), ';') WITH ORDINALITY AS part (command, number),
            clonesafe_api.list_setting_commands(command, '{}', NULL)
        WHERE coalesce(setting_name, name) = name ORDER BY number DESC, 1 LIMIT 1
    ) AS last_command (is_final);
$$;

-- Returns whether the transaction may have read one of these tables. Returns true also if a query without a call
-- can write, since the endpoint then does not know all tables that an invocation has written.
CREATE FUNCTION clonesafe_api.may_have_read_tables(table_ids oid[]) RETURNS boolean
LANGUAGE sql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
    -- Each transaction writes tables of the runner.
    WITH tables (id) AS (SELECT oid FROM pg_class WHERE oid = ANY (table_ids) AND relnamespace::regnamespace::text <> 'clonesafe')
    SELECT NOT current_setting('track_counts')::boolean
        OR EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation IN (TABLE tables))
        -- An EXCEPTION clause releases the locks, but keeps the statistics.
        OR EXISTS (
            SELECT FROM (TABLE tables UNION ALL SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE tables)) AS scanned
            WHERE pg_stat_get_xact_numscans(id) > 0)
        OR EXISTS (SELECT FROM clonesafe_api.list_locking_relations(NULL))
        OR EXISTS (
            SELECT FROM pg_depend JOIN pg_proc ON pg_proc.oid = refobjid WHERE refclassid = 'pg_proc'::regclass
                AND CASE WHEN classid IN ('pg_operator'::regclass, 'pg_cast'::regclass) AND provolatile = 'v'
                    THEN clonesafe_api.classify_routines('{}', ARRAY[refobjid]) ~ 'w' END);
$$;

-- The remaining routines have no SET clause, which would hide or revert the caller's search_path.

-- Precedes a statement that can run code, and observes its calls of set_config if the sources leave a name or a scope
-- open. `kind` is `value` for a statement without tables, `read`, `write`, or `commit` for the deferred triggers.
-- `setters` is an earlier result of describe_setters. local_names have local values, which would hide an equal session value.
CREATE FUNCTION clonesafe_api.watch_statement(kind text, statement text, function_names text[], table_names text[],
    local_names text[], setters jsonb, is_verified boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    function_ids pg_catalog.oid[] := '{}';
    old_counts pg_catalog.text[];
    old_values pg_catalog.jsonb;
    is_observed boolean := false;
BEGIN
    IF NOT is_verified THEN
        setters := clonesafe_api.describe_setters(setters);
    END IF;
    IF statement <> '' OR (setters -> 'has_code')::boolean THEN
        SELECT pg_catalog.jsonb_object_agg(name, coalesce(pg_catalog.current_setting(name, true), ''))
        INTO old_values FROM pg_catalog.jsonb_object_keys(setters -> 'scopes') AS name;
        IF kind IN ('write', 'commit') OR function_names <> '{}' THEN
            old_counts := clonesafe_api.list_write_counts();
            function_ids := clonesafe_api.list_trigger_functions(table_names, function_names, NULL);
        END IF;
        IF kind = 'commit' THEN
            function_ids := clonesafe_api.list_deferred_functions();
        END IF;
        IF setters -> 'users' <> '[]' THEN
            function_ids := function_ids || (clonesafe_api.find_indirect_code(setters -> 'users', kind, function_names)).function_ids;
        END IF;
    END IF;
    IF statement <> '' OR function_ids <> '{}' OR function_names <> '{}' AND (setters -> 'has_code')::boolean THEN
        PERFORM FROM clonesafe_api.list_setting_commands(statement, function_names, function_ids)
        GROUP BY setting_name HAVING pg_catalog.bool_or(is_observable) AND (
            pg_catalog.bool_or(setting_name IS NULL OR scope IS NULL) OR pg_catalog.bool_or(scope = 'session')
                AND (pg_catalog.bool_or(scope = 'block') OR setting_name = ANY (local_names)));
        IF FOUND THEN
            is_observed := NOT clonesafe_api.has_homonyms(pg_catalog.current_schemas(false));
        END IF;
    END IF;
    PERFORM pg_catalog.set_config('clonesafe.watch', pg_catalog.jsonb_build_object('setters', setters, 'is_verified', is_verified,
        'is_observed', is_observed, 'old_values', old_values, 'old_counts', old_counts::pg_catalog.text)::pg_catalog.text, true);
    IF is_observed THEN
        PERFORM pg_catalog.set_config('clonesafe.setting_changes', '', true),
            pg_catalog.set_config('search_path', clonesafe_api.extend_path(pg_catalog.current_setting('search_path')), true);
    END IF;
END $$;

-- Follows that statement, and returns the scope, name and value of each change. One that is known only from a source,
-- and so may not have run, has a fourth field. The statement's text sets own_names in own_scopes. The other rows are:
--   setters HEX: the result of describe_setters, unless it was verified.
--   none: no code in the database can change a setting or take a session lock.
--   deferred: a deferred trigger can change a session value.
CREATE FUNCTION clonesafe_api.list_statement_changes(kind text, statement text, function_names text[], table_names text[],
    own_scopes text[], own_names text[]) RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
    watch pg_catalog.jsonb := nullif(pg_catalog.current_setting('clonesafe.watch', true), '');
    -- The statement's RESET ALL has erased the record if it is missing.
    setters pg_catalog.jsonb := coalesce(watch -> 'setters', clonesafe_api.describe_setters(NULL));
    is_observed boolean := coalesce((watch -> 'is_observed')::boolean, false);
    function_ids pg_catalog.oid[] := '{}';
    deferred_ids pg_catalog.oid[] := '{}';
    inheriting_ids pg_catalog.oid[];
    indirect_ids pg_catalog.oid[];
    expressions pg_catalog.text;
    changes pg_catalog.text[] := '{}';
    found_names pg_catalog.text[] := own_names;
BEGIN
    IF (setters -> 'has_session_locks')::boolean OR statement <> '' AND clonesafe_api.has_session_lock_call(statement) THEN
        PERFORM clonesafe_api.refuse_session_locks();
    END IF;
    IF NOT (watch -> 'is_verified')::boolean THEN
        RETURN NEXT 'setters ' || pg_catalog.encode(pg_catalog.convert_to(setters::pg_catalog.text, 'UTF8'), 'hex');
    END IF;
    IF NOT (setters -> 'has_code')::boolean THEN
        RETURN NEXT 'none';
        IF statement = '' THEN
            RETURN;
        END IF;
    END IF;
    IF kind IN ('write', 'commit') OR function_names <> '{}' THEN
        function_ids := clonesafe_api.list_trigger_functions(table_names, function_names, (watch ->> 'old_counts')::pg_catalog.text[]);
    END IF;
    IF kind = 'commit' THEN
        function_ids := function_ids || clonesafe_api.list_deferred_functions();
    ELSIF function_ids <> '{}' THEN
        deferred_ids := clonesafe_api.list_deferred_functions();
    END IF;
    IF deferred_ids && function_ids THEN
        RETURN QUERY SELECT 'deferred' FROM clonesafe_api.list_setting_commands('', '{}', deferred_ids)
        WHERE scope IS DISTINCT FROM 'block' AND (setting_name IS NULL OR clonesafe_api.is_readable_setting(setting_name)) LIMIT 1;
    END IF;
    IF setters -> 'users' <> '[]' THEN
        SELECT * INTO indirect_ids, expressions FROM clonesafe_api.find_indirect_code(setters -> 'users', kind, function_names);
        function_ids := function_ids || indirect_ids;
    END IF;
    IF is_observed THEN
        PERFORM pg_catalog.set_config('search_path', clonesafe_api.restore_path(pg_catalog.current_setting('search_path')), true);
        inheriting_ids := clonesafe_api.list_fired_functions(function_names, function_ids, true);
        -- A function's SET clause reverts a local value, so the current one is read.
        SELECT pg_catalog.array_agg(CASE WHEN entry LIKE 'session %' THEN entry
                ELSE clonesafe_api.format_setting('block', name, pg_catalog.current_setting(name, true)) END),
            found_names || pg_catalog.array_agg(pg_catalog.lower(name))
        INTO changes, found_names
        FROM pg_catalog.string_to_table(pg_catalog.current_setting('clonesafe.setting_changes'), ',') AS entry,
            pg_catalog.convert_from(pg_catalog.decode(pg_catalog.split_part(entry, ' ', 2), 'hex'), 'UTF8') AS name
        WHERE entry <> '';
    END IF;
    IF statement <> '' OR function_names <> '{}' OR function_ids <> '{}' OR expressions IS NOT NULL THEN
        WITH commands AS (
            SELECT setting_name, scope FROM clonesafe_api.list_setting_commands(statement, function_names, function_ids)
            WHERE NOT (is_observed AND is_observable)
            UNION ALL
            SELECT setting_name, scope FROM clonesafe_api.list_setting_commands(coalesce(expressions, ''), '{}', inheriting_ids)
            WHERE expressions IS NOT NULL OR inheriting_ids <> '{}'
        ), groups AS (
            SELECT setting_name, pg_catalog.array_agg(DISTINCT scope) AS scopes FROM commands
            -- The text of a dynamic UPDATE can name a column like a built-in setting.
            WHERE setting_name IS NULL OR setting_name LIKE '%.%' OR setting_name = 'role' OR setting_name IN (
                SELECT pg_catalog.lower(name) FROM pg_catalog.pg_settings WHERE source = 'session')
            GROUP BY setting_name
        )
        SELECT changes || pg_catalog.array_agg(clonesafe_api.format_setting(CASE
                WHEN scopes <> '{block}' AND (setting_name, 'block') IN (
                    SELECT * FROM ROWS FROM (pg_catalog.unnest(own_names), pg_catalog.unnest(own_scopes))) THEN 'unknown'
                WHEN scopes IN ('{block}', '{session}') THEN scopes[1]
                WHEN scopes = '{block,session}' AND expressions IS NULL
                    AND clonesafe_api.ends_in_session_scope(setting_name, statement, function_names, function_ids) THEN 'session'
                ELSE 'unknown' END,
                coalesce(setting_name, ''), coalesce(pg_catalog.current_setting(setting_name, true), '')) || ' source'),
            found_names || pg_catalog.array_agg(coalesce(setting_name, ''))
        INTO changes, found_names FROM groups;
    END IF;
    RETURN QUERY SELECT pg_catalog.unnest(changes);
    -- Any other change comes from a routine that none of those sources names. A computed name would explain it too.
    RETURN QUERY
    SELECT clonesafe_api.format_setting(coalesce(setters -> 'scopes' ->> key, 'unknown'), key, pg_catalog.current_setting(key, true))
    FROM pg_catalog.jsonb_each_text(nullif(watch -> 'old_values', 'null'))
    WHERE value <> pg_catalog.current_setting(key, true) AND NOT found_names && ARRAY[key, ''];
END $$;

-- A server's default privileges can withhold this. Only functions' roles may use the schema.
GRANT EXECUTE ON ALL ROUTINES IN SCHEMA clonesafe_api TO PUBLIC;
