-- Keeps the executions of one request from seeing each other's locks. Call it first in a transaction.
-- A long wait ends in an error, because the handler's own timeouts have run during it.
CREATE OR REPLACE FUNCTION clonesafe_api.lock_request(locked_request_id text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off
SET lock_timeout = '50ms' AS $$
BEGIN
    INSERT INTO clonesafe.running_requests VALUES (session_user, locked_request_id);
    DELETE FROM clonesafe.running_requests
    WHERE role_name = session_user AND request_id = locked_request_id;
EXCEPTION WHEN lock_not_available THEN
    -- An execution that started at once would only meet the same lock.
    SET LOCAL lock_timeout = 0;
    INSERT INTO clonesafe.running_requests VALUES (session_user, locked_request_id);
    RAISE;
END $$;
