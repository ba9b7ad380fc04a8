-- Fails if the backend holds a session lock. Only an unlock tells such a lock from one of the
-- transaction, which it leaves alone.
CREATE OR REPLACE FUNCTION clonesafe_api.refuse_session_locks() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
BEGIN
    IF EXISTS (
        SELECT FROM pg_locks WHERE CASE
            WHEN pid <> pg_backend_pid() OR locktype <> 'advisory' OR pid IS NULL THEN false
            WHEN objsubid = 1 AND mode = 'ShareLock' THEN pg_advisory_unlock_shared(classid::bigint << 32 | objid::bigint)
            WHEN objsubid = 1 THEN pg_advisory_unlock(classid::bigint << 32 | objid::bigint)
            WHEN NOT has_function_privilege('pg_advisory_unlock(integer, integer)', 'EXECUTE') THEN false
            ELSE clonesafe_api.release_two_key_lock(classid::integer, objid::integer, mode = 'ShareLock') END
    ) THEN
        PERFORM pg_advisory_unlock_all();
        RAISE feature_not_supported USING MESSAGE = 'a routine has taken a session-level advisory lock, which is not '
            'supported; use a transaction-level one, which lasts until the invocation ends';
    END IF;
END $$;
