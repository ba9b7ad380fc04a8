-- Precedes a commit or the end of a read if the connection of the last block is still open. On a server, its session locks would outlive
-- the invocation.
CREATE OR REPLACE FUNCTION clonesafe_api.check_last_block() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
    PERFORM clonesafe_api.refuse_session_locks();
EXCEPTION WHEN feature_not_supported THEN
    RAISE SQLSTATE 'CS002' USING MESSAGE = 'SQL rule 3: a block has left a session lock, which cannot outlive its '
        'invocation; release it, close the connection, or use a transaction-level lock';
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.check_last_block TO PUBLIC;
