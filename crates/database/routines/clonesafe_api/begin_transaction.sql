-- After this call the transaction commits only through guard_transaction. The timeouts release its locks
-- if the ledger node is paused.
--
-- The row in running_requests keeps the executions of one request from seeing each other's locks. A long
-- wait for it ends in an error, because the handler's own timeouts have run during it.
CREATE OR REPLACE PROCEDURE clonesafe_api.begin_transaction(timeout_ms integer, locked_request_id text)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms'
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
    row_id tid;
    -- Unlike PERFORM, an assignment does not start the executor.
    setting text;
BEGIN
    IF current_setting('session_replication_role') = 'replica' THEN
        PERFORM clonesafe.check_replication_role();
    END IF;
    PERFORM clonesafe_api.check_default_isolation();
    IF locked_request_id IS NOT NULL THEN
        INSERT INTO clonesafe.running_requests VALUES (session_user, locked_request_id) RETURNING ctid INTO row_id;
        DELETE FROM clonesafe.running_requests WHERE ctid = row_id;
    END IF;
    setting := set_config('lock_timeout', '0', true);
    INSERT INTO clonesafe.transaction_guards VALUES (pg_current_xact_id(), 0);
    setting := set_config('statement_timeout', timeout_ms::text, true);
    setting := set_config('idle_in_transaction_session_timeout', timeout_ms::text, true);
END $$;
-- The database's default privileges can withhold this.
GRANT EXECUTE ON PROCEDURE clonesafe_api.begin_transaction TO PUBLIC;
