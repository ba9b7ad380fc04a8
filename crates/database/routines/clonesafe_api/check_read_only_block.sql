-- Follows each statement of a transaction that never commits. The read-only mode allows a write to a large object,
-- and RESET turns that mode off. A savepoint locks its own transaction ID from its first write.
CREATE OR REPLACE FUNCTION clonesafe_api.check_read_only_block(checks_locks boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    has_writes boolean;
    may_have_session_lock boolean;
BEGIN
    SELECT count(*) FILTER (WHERE locktype = 'transactionid') > 1, bool_or(locktype = 'advisory')
    INTO has_writes, may_have_session_lock FROM pg_locks WHERE pid = pg_backend_pid();
    IF may_have_session_lock AND checks_locks THEN
        PERFORM clonesafe_api.refuse_session_locks();
    END IF;
    IF has_writes THEN
        RAISE read_only_sql_transaction USING MESSAGE = 'cannot write outside an invocation or in a GET, HEAD or '
            'OPTIONS request, where SQL is read-only';
    END IF;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.check_read_only_block TO PUBLIC;
