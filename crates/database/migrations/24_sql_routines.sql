-- Routines of the SQL endpoint for cached plans, hidden reads, deferred triggers and temporary tables.

-- Precedes a connection's statement if the backend has last served another one. Only a routine's plans can hold
-- a constant of the function's SQL. Without any, the runner's own plans stay.
CREATE FUNCTION clonesafe_api.discard_routine_plans() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
    IF EXISTS (
        SELECT FROM pg_proc WHERE oid >= 16384 AND probin IS NULL
            AND pronamespace NOT IN (SELECT oid FROM pg_namespace WHERE nspname IN ('clonesafe', 'clonesafe_api'))
    ) THEN
        DISCARD PLANS;
    END IF;
END $$;

-- Returns whether a write to these tables can read a table through a trigger, a rule, a policy, a default or a check.
CREATE FUNCTION clonesafe_api.has_reading_code(table_ids oid[]) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN (
        WITH expressions AS (
            SELECT tree FROM clonesafe_api.list_expressions() WHERE relation_id = ANY (table_ids)
                OR relation_id IS NULL AND EXISTS (
                    SELECT FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
                    WHERE attrelid = ANY (table_ids) AND atttypid >= 16384 AND typtype <> 'e'))
        SELECT EXISTS (
            -- A subquery of a plain table that the transaction has not written reads no open block.
            SELECT FROM expressions, regexp_matches(tree, ':relid ([0-9]+)', 'g') AS parts JOIN pg_class ON oid = parts[1]::oid
            WHERE relkind <> 'r' OR relrowsecurity OR relhassubclass OR oid IN (
                SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode NOT IN ('AccessShareLock', 'RowShareLock'))
        ) OR EXISTS (
            SELECT FROM clonesafe_api.list_routines('{}', ARRAY(
                SELECT parts[1]::oid FROM expressions, regexp_matches(tree, ':(?:op)?funcid ([0-9]+)', 'g') AS parts
                WHERE (SELECT provolatile <> 'i' FROM pg_proc WHERE oid = parts[1]::oid)
                UNION
                SELECT tgfoid FROM pg_trigger WHERE tgrelid = ANY (table_ids) AND NOT tgisinternal AND NOT tginitdeferred))
            -- The source of a function in C, such as a generator of UUIDs, is the name of its symbol.
            WHERE is_compiled AND is_volatile AND source !~ E'^\\w+$'
                -- In the arguments of these four functions, FROM precedes no table.
                OR regexp_replace(clonesafe_api.strip_source(source, false),
                    E'(\\m(?:extract|overlay|substring|trim)\\s*\\((?:[^()'']|\\([^()'']*\\))*)\\mfrom\\M', E'\\1', 'gi')
                ~* E'(?<!\\mis distinct |\\mnot distinct )\\m(from|table|execute|insert|update|merge)\\M|_to_xml'));
END $$;

-- COMMIT runs deferred triggers in rounds: an event that one round queues waits for the next. SET CONSTRAINTS selects
-- the same events, but leaves their triggers immediate while they run. So the event of start_round precedes all of a
-- function's events, and defers the triggers again.
--
-- The command that names a function's triggers must name start_round too, so the table is in this schema. Only SQL
-- invocations use it, and no row is ever committed.
CREATE UNLOGGED TABLE clonesafe_api.trigger_rounds () WITH (vacuum_truncate = off);

CREATE FUNCTION clonesafe_api.queue_trigger_round() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    row_id tid;
BEGIN
    INSERT INTO clonesafe_api.trigger_rounds DEFAULT VALUES RETURNING ctid INTO row_id;
    DELETE FROM clonesafe_api.trigger_rounds WHERE ctid = row_id;
END $$;

-- Does nothing outside run_trigger_rounds, as in the final COMMIT. It can have the privileges of the role that has
-- queued its event, so it takes no text from the session.
CREATE FUNCTION clonesafe.start_trigger_round() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('clonesafe.is_round_starting', true) = 'on' THEN
        PERFORM set_config('clonesafe.is_round_starting', '', true);
        EXECUTE format('SET CONSTRAINTS %s DEFERRED', concat_ws(', ', 'clonesafe_api.start_round', (
            SELECT string_agg(constraint_name, ', ') FROM clonesafe_api.list_deferrable_constraints()
            WHERE is_trigger AND is_initially_deferred
                AND has_schema_privilege(session_user, (SELECT relnamespace FROM pg_class WHERE oid = table_id), 'USAGE'))));
        PERFORM clonesafe_api.queue_trigger_round();
    END IF;
    RETURN NULL;
END $$;
REVOKE EXECUTE ON FUNCTION clonesafe.start_trigger_round FROM PUBLIC;

CREATE CONSTRAINT TRIGGER start_round AFTER INSERT ON clonesafe_api.trigger_rounds
DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION clonesafe.start_trigger_round();

-- Returns a number that grows whenever an event of one of these triggers may have been queued.
CREATE FUNCTION clonesafe_api.count_trigger_events(trigger_ids oid[]) RETURNS numeric
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (
        SELECT coalesce(sum((tgtype & 4 > 0)::integer * pg_stat_get_xact_tuples_inserted(tgrelid)
            + (tgtype & 8 > 0)::integer * pg_stat_get_xact_tuples_deleted(tgrelid)
            + (tgtype & 16 > 0)::integer * pg_stat_get_xact_tuples_updated(tgrelid)), 0)
        FROM pg_trigger WHERE oid = ANY (trigger_ids));
END $$;

-- Returns the caller's deferrable triggers, or NULL unless one that may be queued can write. changed_ids are those that
-- may not have their initial mode after SET CONSTRAINTS in any routine, or with the keywords and names in mode_words.
CREATE FUNCTION clonesafe_api.find_round_triggers(mode_words text[], OUT trigger_ids oid[], OUT changed_ids oid[])
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
    SELECT array_agg(oid) INTO trigger_ids FROM pg_trigger
    WHERE tgdeferrable AND NOT tgisinternal
        AND tgrelid = ANY (ARRAY(SELECT table_id FROM clonesafe_api.list_deferrable_constraints() WHERE is_trigger))
    HAVING CASE WHEN bool_or(clonesafe_api.count_writes(tgrelid) > 0) THEN
        clonesafe_api.classify_routines('{}', array_agg(tgfoid) FILTER (WHERE clonesafe_api.count_writes(tgrelid) > 0)) ~ 'w' END;
    IF trigger_ids IS NOT NULL THEN
        mode_words := mode_words || ARRAY(
            SELECT coalesce(word[1], lower(word[2])) FROM clonesafe_api.list_function_sources('%set%constraints%') AS source,
                regexp_matches(source, E'\\mset\\s+constraints\\M([^;]*)', 'gi') AS command,
                regexp_matches(command[1], E'"([^"]+)"|(\\w+)', 'g') AS word);
        changed_ids := ARRAY(
            SELECT pg_trigger.oid FROM pg_trigger JOIN pg_constraint ON pg_constraint.oid = tgconstraint
            WHERE pg_trigger.oid = ANY (trigger_ids) AND CASE
                WHEN tginitdeferred THEN mode_words::name[] @> ARRAY['immediate', conname]
                ELSE mode_words @> '{deferred}' AND mode_words::name[] && ARRAY['all', conname] END);
    END IF;
END $$;

-- Runs the queued triggers in rounds if they can queue further ones. It has no SET clause, which they would inherit.
CREATE FUNCTION clonesafe_api.run_trigger_rounds(mode_words text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    trigger_ids pg_catalog.oid[];
    changed_ids pg_catalog.oid[];
    event_count numeric;
    changed_event_count numeric;
BEGIN
    SELECT * INTO trigger_ids, changed_ids FROM clonesafe_api.find_round_triggers(mode_words);
    IF trigger_ids IS NULL THEN
        RETURN;
    END IF;
    changed_event_count := clonesafe_api.count_trigger_events(changed_ids);
    LOOP
        event_count := clonesafe_api.count_trigger_events(trigger_ids);
        PERFORM pg_catalog.set_config('clonesafe.is_round_starting', 'on', true);
        EXECUTE pg_catalog.format('SET CONSTRAINTS clonesafe_api.start_round, %s IMMEDIATE', (
            SELECT pg_catalog.string_agg(constraint_name, ', ') FROM clonesafe_api.list_deferrable_constraints() WHERE is_trigger));
        EXIT WHEN event_count = clonesafe_api.count_trigger_events(trigger_ids);
        -- No catalog has a constraint's current mode.
        IF changed_event_count <> clonesafe_api.count_trigger_events(changed_ids) THEN
            RAISE feature_not_supported USING MESSAGE = 'a deferred trigger has queued a trigger whose mode SET CONSTRAINTS has changed';
        END IF;
    END LOOP;
    PERFORM pg_catalog.set_config('clonesafe.is_round_starting', '', true);
END $$;

-- The next four routines leave out start_round and its table, which belong to no connection.

CREATE FUNCTION clonesafe_api.list_connection_usage() RETURNS SETOF text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT entry FROM clonesafe_api.list_table_usage() AS entry
    WHERE NOT starts_with(entry, 'clonesafe_api.trigger_rounds'::regclass::oid || ' ');
END $$;

CREATE OR REPLACE FUNCTION clonesafe_api.list_deferrable_constraints()
RETURNS TABLE (constraint_name text, table_id oid, is_trigger boolean, is_initially_deferred boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY
    SELECT format('%s.%I', connamespace::regnamespace, conname), conrelid, contype = 't', condeferred
    FROM pg_constraint
    WHERE oid >= 16384 AND condeferrable AND connamespace::regnamespace::text NOT IN ('clonesafe', 'clonesafe_api')
        AND has_schema_privilege(connamespace, 'USAGE') AND NOT pg_is_other_temp_schema(connamespace);
END $$;

CREATE OR REPLACE FUNCTION clonesafe_api.list_checked_constraints(includes_all boolean)
RETURNS TABLE (constraint_name text, is_initially_deferred boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY
    SELECT format('%s.%I', connamespace::regnamespace, conname), bool_or(condeferred) FROM pg_constraint
    WHERE oid >= 16384 AND connamespace::regnamespace::text NOT IN ('clonesafe', 'clonesafe_api')
        AND has_schema_privilege(connamespace, 'USAGE') AND NOT pg_is_other_temp_schema(connamespace)
    GROUP BY connamespace, conname HAVING bool_and(condeferrable) AND bool_or(condeferrable AND (includes_all
        OR NOT current_setting('track_counts')::boolean
        OR clonesafe_api.count_writes(conrelid) + clonesafe_api.count_writes(confrelid) > 0));
END $$;

CREATE OR REPLACE FUNCTION clonesafe_api.may_have_read_settings(function_names text[]) RETURNS boolean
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
            AND relation_id NOT IN (SELECT oid FROM pg_class WHERE relnamespace::regnamespace::text IN ('clonesafe', 'clonesafe_api'))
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

-- Also reads a definition with a block comment, a quoted pg_temp or a partly computed name.
CREATE OR REPLACE FUNCTION clonesafe_api.list_created_tables(known_ids oid[], statement text, function_names text[])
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
        WITH definitions (name, is_prefix, action) AS (
            SELECT coalesce(parts[1], lower(parts[2])), parts[2] = '' OR parts[3] ~ '^[%'']',
                coalesce(substring(lower(parts[3]), E'\\mon\\s+commit\\s+(drop|delete)'), 'preserve')
            FROM (SELECT statement UNION ALL SELECT * FROM clonesafe_api.list_called_sources(function_names))
                AS sources (source),
                regexp_matches(regexp_replace(source, E'--[^\\n]*|/\\*(?:[^*'']|\\*+[^*/''])*\\*+/', ' ', 'g'),
                    E'\\mcreate\\s+(?:\\w+\\s+){0,2}table\\s+(?:if\\s+not\\s+exists\\s+)?(?:"?pg_temp"?\\.)?(?:"([^"]+)"|([\\w$]*))([^;]*)',
                    'gi') AS parts
        )
        SELECT concat_ws(' ', oid, coalesce(
            (SELECT min(action) FROM definitions WHERE name::name = relname),
            (SELECT min(action) FROM definitions WHERE is_prefix AND starts_with(relname, name) HAVING count(DISTINCT action) = 1),
            (SELECT min(action) FROM definitions WHERE name = ''),
            'preserve'))
        FROM pg_class WHERE oid = ANY (table_ids) AND relkind IN ('r', 'p')
            AND (oid <> ALL (known_ids) OR relname IN (SELECT name::name FROM definitions));
    END IF;
END $$;

GRANT EXECUTE ON ALL ROUTINES IN SCHEMA clonesafe_api TO PUBLIC;
