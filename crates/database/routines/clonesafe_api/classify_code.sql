-- Returns the results of classify_source for all routines and stored expressions in the schemas that the
-- caller can use, except those of the runner and the routines of extensions. OIDs below 16384 are built in.
-- PostgreSQL lets only a volatile routine lock rows, and no query calls a procedure.
CREATE OR REPLACE FUNCTION clonesafe_api.classify_code()
RETURNS TABLE (class text, catalog_id oid, object_id oid, is_trigger_function boolean, can_lock_rows boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
DECLARE
    -- One matches a parse tree that calls set_config or pg_notify, or has a locking clause.
    tree_patterns CONSTANT text[] := ARRAY['%:funcid 2078 %', '%:funcid 3036 %', '%:hasForUpdate true%'];
BEGIN
    RETURN QUERY
    SELECT clonesafe_api.classify_source(source), code.tableoid, code.oid, is_trigger, can_lock FROM (
        -- All SQL of another language is dynamic.
        SELECT tableoid, oid, concat(coalesce(pg_get_function_sqlbody(oid), prosrc COLLATE "default"), CASE
                WHEN prolang <> ALL (ARRAY(SELECT oid FROM pg_language WHERE lanname IN ('sql', 'plpgsql', 'internal')))
                THEN E'\n EXECUTE' END),
            prorettype = 'trigger'::regtype, provolatile = 'v' AND prokind <> 'p'
        FROM pg_proc WHERE oid >= 16384 AND CASE
            WHEN pronamespace IN ('clonesafe'::regnamespace::oid, 'clonesafe_api'::regnamespace::oid)
                OR NOT has_schema_privilege(pronamespace, 'USAGE') THEN false
            ELSE NOT EXISTS (
                SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = pg_proc.oid AND deptype = 'e' OFFSET 0) END
        UNION ALL
        SELECT expression.tableoid, expression.oid, CASE expression.tableoid
            WHEN 'pg_rewrite'::regclass THEN pg_get_ruledef(expression.oid)
            WHEN 'pg_trigger'::regclass THEN pg_get_triggerdef(expression.oid)
            ELSE pg_get_expr(tree, relation_id) END, false, tree::text LIKE '%:hasForUpdate true%'
        FROM (
            SELECT tableoid, oid, ev_action, ev_class, NULL::oid FROM pg_rewrite
            UNION ALL SELECT tableoid, oid, tgqual, tgrelid, NULL FROM pg_trigger
            UNION ALL SELECT tableoid, oid, polqual, polrelid, NULL FROM pg_policy
            UNION ALL SELECT tableoid, oid, polwithcheck, polrelid, NULL FROM pg_policy
            UNION ALL SELECT tableoid, oid, adbin, adrelid, NULL FROM pg_attrdef
            UNION ALL SELECT tableoid, oid, conbin, conrelid, connamespace FROM pg_constraint
            UNION ALL SELECT tableoid, oid, typdefaultbin, 0::oid, typnamespace FROM pg_type
        ) AS expression (tableoid, oid, tree, relation_id, schema_id)
        -- The concatenation decompresses the tree once for all patterns.
        WHERE expression.oid >= 16384 AND CASE WHEN tree::text || '' LIKE ANY (tree_patterns) THEN has_schema_privilege(
            coalesce(schema_id, (SELECT relnamespace FROM pg_class WHERE pg_class.oid = relation_id)), 'USAGE') END
        OFFSET 0
    ) AS code (tableoid, oid, source, is_trigger, can_lock);
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.classify_code TO PUBLIC;
