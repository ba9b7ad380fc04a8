-- Returns whether a source or a parse tree calls a function that takes a session-level advisory lock.
CREATE OR REPLACE FUNCTION clonesafe_api.has_session_lock_call(code text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN code ~* 'pg_(try_)?advisory_lock|:funcid 288[0-36-9] ';
