-- Routines of the SQL endpoint for cached plans, hidden reads and temporary tables.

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
            SELECT tree FROM clonesafe_api.list_expressions() WHERE relation_id = ANY (table_ids) OR relation_id IS NULL)
        SELECT EXISTS (SELECT FROM expressions WHERE strpos(tree, '{QUERY ') > 0) OR clonesafe_api.classify_routines('{}', ARRAY(
            SELECT parts[1]::oid FROM expressions, regexp_matches(tree, ':(?:op)?funcid ([0-9]+)', 'g') AS parts
            UNION
            SELECT tgfoid FROM pg_trigger WHERE tgrelid = ANY (table_ids) AND NOT tgisinternal AND NOT tginitdeferred
        )) ~ '[wr]');
END $$;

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
            (SELECT action FROM definitions WHERE is_prefix AND starts_with(relname, name) ORDER BY length(name) DESC, action LIMIT 1),
            'preserve'))
        FROM pg_class WHERE oid = ANY (table_ids) AND relkind IN ('r', 'p')
            AND (oid <> ALL (known_ids) OR relname IN (SELECT name::name FROM definitions));
    END IF;
END $$;

GRANT EXECUTE ON ALL ROUTINES IN SCHEMA clonesafe_api TO PUBLIC;
