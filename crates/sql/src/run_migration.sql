-- The body of a DO block that runs a segment of a migration, and classifies a lock failure. The script may run
-- again (CSRT0) only if it has used no existing sequence (CSSQ0), because a rollback does not undo that.
DECLARE
    sequence_name text;
BEGIN
    -- Invocations queue behind a statement that waits for a lock, so a script can only shorten the wait.
    IF current_setting('lock_timeout')::interval NOT BETWEEN '1ms' AND '500ms' THEN
        RESET lock_timeout;
    END IF;
    EXECUTE :script;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    -- nextval and setval lock their sequence for the top-level transaction, so the lock outlasts this block.
    -- A sequence that an earlier segment has created, or that was protected before its first use, is rolled back whole.
    SELECT min(relname) INTO sequence_name FROM pg_locks JOIN pg_class ON pg_class.oid = relation
    WHERE pid = pg_backend_pid() AND relkind = 'S' AND mode = 'RowExclusiveLock'
        AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND age(pg_attribute.xmin) > 0)
        AND (relation = ANY (nullif(current_setting('clonesafe.restorable_sequence_ids', true), '')::oid[])) IS NOT TRUE;
    IF sequence_name IS NOT NULL THEN
        RAISE SQLSTATE 'CSSQ0' USING MESSAGE = quote_ident(sequence_name);
    END IF;
    RAISE SQLSTATE 'CSRT0' USING MESSAGE = SQLERRM, DETAIL = SQLSTATE;
END
