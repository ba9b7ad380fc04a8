-- Returns what the rollback of the open transaction block would lose: 'nothing', 'writes', or 'state' if
-- that may be a lock, a cursor, a setting or a notification.
CREATE OR REPLACE FUNCTION clonesafe_api.inspect_block() RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    has_writes boolean;
    has_locks boolean;
    may_have_fired_triggers boolean;
    may_have_locked_rows boolean;
BEGIN
    -- A savepoint gets a transaction ID with its first write or row lock, and locks that until its release.
    -- It gets none for a row that an earlier block has locked. No other lock shows its savepoint, so those of
    -- earlier blocks count too.
    SELECT count(*) FILTER (WHERE locktype = 'transactionid') > 1,
        bool_or(locktype = 'advisory' OR locktype = 'relation' AND mode <> 'AccessShareLock'
            AND (mode NOT IN ('RowShareLock', 'RowExclusiveLock') OR relkind = 'f')),
        bool_or(mode = 'RowExclusiveLock' AND relnamespace <> 'clonesafe'::regnamespace AND EXISTS (
            SELECT FROM pg_trigger WHERE tgrelid = relation AND tgname <> 'clonesafe_refuse_truncation' OFFSET 0)),
        bool_or(mode IN ('RowShareLock', 'RowExclusiveLock') AND relkind = 'r' AND relnamespace <> 'clonesafe'::regnamespace)
    INTO has_writes, has_locks, may_have_fired_triggers, may_have_locked_rows
    FROM pg_locks LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = relation OFFSET 0) AS locked ON true
    WHERE pid = pg_backend_pid();
    IF has_writes THEN
        RETURN 'writes';
    ELSIF has_locks
        OR EXISTS (SELECT FROM clonesafe_api.list_cursors() WHERE NOT starts_with(cursor_name, 'clonesafe_unnamed_portal_'))
        OR EXISTS (
            SELECT FROM clonesafe_api.classify_code()
            WHERE CASE WHEN is_trigger_function THEN class IS NOT NULL AND may_have_fired_triggers
                ELSE class IS NOT NULL OR can_lock_rows AND may_have_locked_rows END)
    THEN
        RETURN 'state';
    END IF;
    RETURN 'nothing';
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.inspect_block TO PUBLIC;
