-- Routines for the SQL endpoint: see docs/sql.md.

-- An execution inserts its request's key, so another one waits until that transaction has ended.
-- Unlike an advisory lock, the key is exact and no other role can take it. No row is ever committed.
CREATE UNLOGGED TABLE clonesafe.running_requests (
    role_name name,
    request_id text COLLATE "C",
    PRIMARY KEY (role_name, request_id)
) WITH (vacuum_truncate = off);

-- Keeps the executions of one request from seeing each other's locks. Call it first in a transaction.
CREATE FUNCTION clonesafe_api.lock_request(locked_request_id text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
    INSERT INTO clonesafe.running_requests VALUES (session_user, locked_request_id);
    DELETE FROM clonesafe.running_requests
    WHERE role_name = session_user AND request_id = locked_request_id;
END $$;
