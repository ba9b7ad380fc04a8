-- Returns the sequences that a function can advance, except those that cycle and so repeat their values.
CREATE OR REPLACE FUNCTION clonesafe.list_function_sequences()
RETURNS TABLE (sequence_id regclass, limit_value bigint, is_bigint_counter boolean) LANGUAGE sql AS $$
    WITH authorities AS MATERIALIZED (SELECT * FROM clonesafe.list_function_authorities())
    SELECT seqrelid::regclass, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END,
        seqincrement = 1 AND atttypid = 'bigint'::regtype
    FROM pg_sequence
    JOIN pg_class ON pg_class.oid = seqrelid AND relpersistence <> 't'
        AND relnamespace <> 'clonesafe'::regnamespace
    LEFT JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = seqrelid
        AND refclassid = 'pg_class'::regclass AND deptype IN ('a', 'i')
    LEFT JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
    WHERE NOT seqcycle AND EXISTS (
        SELECT FROM authorities WHERE CASE WHEN is_role THEN has_sequence_privilege(object_id, seqrelid, 'USAGE, UPDATE')
            -- An identity column needs no privilege on its sequence.
            ELSE object_id = attrelid END);
$$;
