-- Returns the sequences that a function's role can advance, except those that cycle and so repeat their values.
CREATE OR REPLACE FUNCTION clonesafe.list_function_sequences()
RETURNS TABLE (sequence_id regclass, limit_value bigint, is_bigint_counter boolean) LANGUAGE sql AS $$
    SELECT seqrelid::regclass, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END,
        seqincrement = 1 AND atttypid = 'bigint'::regtype
    FROM pg_sequence
    JOIN pg_class ON pg_class.oid = seqrelid AND relpersistence <> 't'
        AND relnamespace <> 'clonesafe'::regnamespace
    LEFT JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = seqrelid
        AND refclassid = 'pg_class'::regclass AND deptype IN ('a', 'i')
    LEFT JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
    WHERE NOT seqcycle AND EXISTS (
        SELECT FROM clonesafe.sql_functions JOIN pg_roles ON rolname = role_name
        WHERE has_sequence_privilege(pg_roles.oid, seqrelid, 'USAGE, UPDATE')
            -- An identity column needs no privilege on its sequence.
            OR has_any_column_privilege(pg_roles.oid, attrelid, 'INSERT, UPDATE'));
$$;
