-- The counterpart of begin_transaction for ledger nodes of release 0.2.0.
CREATE OR REPLACE FUNCTION clonesafe_api.begin_invocation(timeout_ms integer) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM clonesafe.check_replication_role();
    INSERT INTO clonesafe.commit_guards (round) VALUES (0);
    PERFORM set_config('statement_timeout', timeout_ms::text, true),
        set_config('idle_in_transaction_session_timeout', timeout_ms::text, true);
END $$;
