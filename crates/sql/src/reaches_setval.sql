-- Whether the script can reach a setval in stored code. Each row of callers is a routine or a relation that can call it.
-- A relation with verbs does so only in a statement with one of those.
EXISTS (
    WITH RECURSIVE routines AS (
        SELECT oid, proname, coalesce(pg_get_function_sqlbody(oid), prosrc COLLATE "default") AS source FROM pg_proc
        WHERE oid >= 16384 AND (has_schema_privilege(pronamespace, 'USAGE') OR prorettype = 'trigger'::regtype)
    ), expressions (relation_id, tree, verbs) AS (
        SELECT ev_class, ev_action::text, '' FROM pg_rewrite WHERE oid >= 16384
        UNION ALL SELECT adrelid, adbin::text, 'insert|merge|default' FROM pg_attrdef
        UNION ALL SELECT conrelid, conbin::text, 'insert|merge|update|delete|truncate' FROM pg_constraint WHERE contype = 'c'
    ), callers (catalog_id, object_id, verbs) AS (
        SELECT 'pg_proc'::regclass, oid, '' FROM routines WHERE source ~* '(\m|\\[nrt])setval\M'
        UNION
        -- These are the OIDs of setval.
        SELECT 'pg_class', relation_id, verbs FROM expressions WHERE tree LIKE ANY (ARRAY['%:funcid 1576 %', '%:funcid 1765 %'])
        UNION
        SELECT edge.* FROM callers, LATERAL (:pattern) AS named (pattern), LATERAL (
            SELECT 'pg_proc'::regclass, oid, '' FROM routines WHERE source ~* pattern
            UNION ALL
            -- The bits 8, 16 and 32 stand for DELETE, UPDATE and TRUNCATE.
            SELECT 'pg_class', tgrelid, CASE WHEN tgtype & 56 = 0 THEN 'insert|merge' ELSE 'insert|merge|update|delete|truncate' END
            FROM pg_trigger WHERE catalog_id = 'pg_proc'::regclass AND tgfoid = object_id
            UNION ALL
            SELECT 'pg_class', relation_id, expressions.verbs FROM expressions
            WHERE catalog_id = 'pg_proc'::regclass AND tree LIKE format('%%:funcid %s %%', object_id)
            UNION ALL
            SELECT 'pg_class', relation_id, callers.verbs FROM (
                SELECT inhparent FROM pg_inherits WHERE inhrelid = object_id
                UNION ALL
                SELECT confrelid FROM pg_constraint WHERE conrelid = object_id AND callers.verbs <> 'insert|merge'
                    AND (confupdtype IN ('c', 'n', 'd') OR confdeltype IN ('c', 'n', 'd'))
                UNION ALL
                SELECT ev_class FROM pg_depend JOIN pg_rewrite ON pg_rewrite.oid = objid
                WHERE classid = 'pg_rewrite'::regclass AND refclassid = catalog_id AND refobjid = object_id
            ) AS dependents (relation_id) WHERE catalog_id = 'pg_class'::regclass
        ) AS edge
    )
    SELECT FROM callers, LATERAL (:pattern) AS named (pattern) WHERE :script ~* pattern
)
