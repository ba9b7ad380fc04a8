-- Makes each sequence that a function can advance issue none of the values that a restore has lost.
--
-- No fixed step is safe, because two restores of one backup would take the same one. A sequence continues
-- from clock_value if its bigint column can store that. Any other is exhausted until the operator calls
-- setval. clock_value is NULL if the clock is behind.
CREATE OR REPLACE PROCEDURE clonesafe.skip_lost_sequence_values(clock_value bigint)
LANGUAGE plpgsql AS $$
DECLARE
    target record;
    last_value bigint;
    denied_names text;
BEGIN
    SELECT string_agg((pg_identify_object('pg_class'::regclass, sequence_id, 0)).identity, ', ')
    INTO denied_names FROM clonesafe.list_function_sequences()
    WHERE NOT (has_sequence_privilege(sequence_id, 'SELECT') AND has_sequence_privilege(sequence_id, 'UPDATE'));
    IF denied_names IS NOT NULL THEN
        RAISE insufficient_privilege USING MESSAGE = format(
            'functions use sequences that would repeat their lost values; as their owner, run '
            '"GRANT SELECT, UPDATE ON SEQUENCE %s TO %I", and then repeat the restore', denied_names, current_user);
    END IF;
    FOR target IN SELECT * FROM clonesafe.list_function_sequences() LOOP
        -- Unlike a query of the sequence, this needs no privilege on its schema.
        last_value := coalesce(pg_sequence_last_value(target.sequence_id), nextval(target.sequence_id));
        IF target.is_bigint_counter AND last_value < clock_value AND clock_value < target.limit_value THEN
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
