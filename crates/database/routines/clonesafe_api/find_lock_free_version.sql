-- Returns get_code_version() if the caller can use no stored code that may take a session lock, and otherwise NULL.
-- Routines, rules, policies and domains count whatever their source is, because a change keeps their OIDs.
CREATE OR REPLACE FUNCTION clonesafe_api.find_lock_free_version() RETURNS bigint
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
DECLARE
    schema_ids oid[] := ARRAY(
        SELECT oid FROM pg_namespace WHERE nspname NOT IN ('clonesafe', 'clonesafe_api')
            AND (has_schema_privilege(oid, 'USAGE') OR NOT starts_with(nspname, 'fn_')));
    -- One matches a parse tree that calls a session lock's function, or one that executes its argument.
    tree_patterns text[] := ARRAY(
        SELECT format('%%:funcid %s %%', oid) FROM pg_proc
        WHERE proname ~ '^pg_(try_)?advisory_lock' OR proname IN ('query_to_xml', 'query_to_xml_and_xmlschema', 'ts_stat', 'ts_rewrite'));
BEGIN
    PERFORM FROM (
        SELECT pronamespace FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT oprnamespace FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT typnamespace FROM pg_type WHERE oid >= 16384 AND typtype = 'd'
        UNION ALL SELECT (SELECT relnamespace FROM pg_class WHERE oid = relation_id) FROM (
            SELECT ev_class FROM pg_rewrite WHERE oid >= 16384
            UNION ALL SELECT polrelid FROM pg_policy
            UNION ALL SELECT tgrelid FROM pg_trigger
            WHERE tgfoid >= 16384 AND tgfoid <> 'clonesafe_api.refuse_truncation'::regproc OR tgqual::text LIKE ANY (tree_patterns)
            UNION ALL SELECT adrelid FROM pg_attrdef WHERE adbin::text || '' LIKE ANY (tree_patterns)
            UNION ALL SELECT conrelid FROM pg_constraint WHERE oid >= 16384 AND conbin::text || '' LIKE ANY (tree_patterns)
        ) AS expressions (relation_id)
    ) AS code (schema_id) WHERE schema_id = ANY (schema_ids) LIMIT 1;
    RETURN CASE WHEN NOT FOUND THEN clonesafe_api.get_code_version() END;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.find_lock_free_version TO PUBLIC;
