-- The body of a DO block that selects the sequences for protect_sequences.sql. A rollback restores those whole that the
-- script has not used yet. That is recorded in a step of its own, which a lock failure of the next one does not undo.
DECLARE
    selected_ids oid[] := ARRAY(
        SELECT oid FROM pg_sequence JOIN pg_class ON oid = seqrelid
        WHERE pg_has_role(relowner, 'USAGE') AND relpersistence <> 't' AND (:condition));
BEGIN
    PERFORM set_config('clonesafe.selected_sequence_ids', selected_ids::text, true),
        set_config('clonesafe.restorable_sequence_ids', ARRAY(
            SELECT unnest(selected_ids)
            EXCEPT SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'
            UNION SELECT unnest(nullif(current_setting('clonesafe.restorable_sequence_ids', true), '')::oid[]))::text, true);
END
