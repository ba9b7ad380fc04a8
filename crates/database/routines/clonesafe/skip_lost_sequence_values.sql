-- Makes each sequence that a function's role can advance issue none of the values that a restore has lost.
--
-- No fixed step is safe, because two restores of one backup would take the same one. A sequence continues
-- from clock_value if its bigint column can store that. Any other is exhausted until the operator calls
-- setval. A cycling sequence repeats its values by definition. clock_value is NULL if the clock is behind.
CREATE OR REPLACE PROCEDURE clonesafe.skip_lost_sequence_values(clock_value bigint)
LANGUAGE plpgsql AS $$
DECLARE
    target record;
    last_value bigint;
BEGIN
    FOR target IN
        SELECT seqrelid::regclass AS sequence_id,
            CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END AS limit_value,
            seqincrement = 1 AND atttypid = 'bigint'::regtype AND clock_value < seqmax AS can_follow_clock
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
                OR has_any_column_privilege(pg_roles.oid, attrelid, 'INSERT, UPDATE'))
    LOOP
        EXECUTE format('SELECT last_value FROM %s', target.sequence_id) INTO last_value;
        IF target.can_follow_clock AND clock_value > last_value THEN
            PERFORM setval(target.sequence_id, clock_value);
        ELSE
            INSERT INTO clonesafe.restored_sequences AS stored
            VALUES (target.sequence_id, nullif(last_value, target.limit_value))
            ON CONFLICT (sequence_id)
                DO UPDATE SET restored_value = coalesce(excluded.restored_value, stored.restored_value);
            -- A rollback would not undo setval.
            COMMIT;
            PERFORM setval(target.sequence_id, target.limit_value);
        END IF;
    END LOOP;
END $$;
