-- Returns each role with whose privileges a function's statement can run, and each relation that it can write.
-- A routine's body is opaque, so a SECURITY DEFINER routine counts with all privileges of its owner.
CREATE OR REPLACE FUNCTION clonesafe.list_function_authorities()
RETURNS TABLE (is_role boolean, object_id oid) LANGUAGE sql AS $$
    WITH RECURSIVE user_schemas AS (
        SELECT oid FROM pg_namespace WHERE nspname NOT IN ('pg_catalog', 'information_schema', 'clonesafe', 'clonesafe_api')
    ), definers AS (
        SELECT oid, proowner, prorettype FROM pg_proc WHERE prosecdef AND pronamespace IN (TABLE user_schemas)
    ), reached (is_role, id) AS (
        SELECT true, pg_roles.oid FROM clonesafe.sql_functions JOIN pg_roles ON rolname = role_name
        UNION
        SELECT step.* FROM reached, LATERAL (
            SELECT true, oid FROM pg_roles WHERE reached.is_role AND pg_has_role(id, oid, 'MEMBER')
            UNION ALL
            SELECT true, proowner FROM definers
            WHERE reached.is_role AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
                AND has_function_privilege(id, oid, 'EXECUTE')
            UNION ALL
            SELECT false, oid FROM pg_class
            WHERE reached.is_role AND relkind IN ('r', 'p', 'v', 'f') AND relnamespace IN (TABLE user_schemas)
                AND (has_any_column_privilege(id, oid, 'INSERT, UPDATE') OR has_table_privilege(id, oid, 'DELETE, TRUNCATE'))
            UNION ALL
            -- The tables of a view or a rule.
            SELECT false, refobjid FROM pg_rewrite
            JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid AND refclassid = 'pg_class'::regclass
            WHERE NOT reached.is_role AND ev_class = id
            UNION ALL
            SELECT false, inhrelid FROM pg_inherits WHERE NOT reached.is_role AND inhparent = id
            UNION ALL
            SELECT true, proowner FROM pg_trigger JOIN definers ON definers.oid = tgfoid
            WHERE NOT reached.is_role AND tgrelid = id
            UNION ALL
            -- A foreign key's action runs the referencing table's triggers and defaults as its owner.
            SELECT true, relowner FROM pg_constraint JOIN pg_class ON pg_class.oid = conrelid
            WHERE NOT reached.is_role AND confrelid = id AND ARRAY[confupdtype, confdeltype] && '{c, n, d}'
                AND ('d' IN (confupdtype, confdeltype)
                    OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = conrelid AND NOT tgisinternal))
            UNION ALL
            SELECT false, conrelid FROM pg_constraint
            WHERE NOT reached.is_role AND confrelid = id AND ARRAY[confupdtype, confdeltype] && '{c, n, d}'
        ) AS step
    )
    TABLE reached;
$$;
