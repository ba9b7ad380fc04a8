-- Takes no lock, so a ledger node that is paused before its COMMIT delays no takeover.
CREATE OR REPLACE PROCEDURE clonesafe_api.authorize_transaction(secret bytea, new_item clonesafe_api.commit_item)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
BEGIN
    -- A reload of the configuration can change the setting in the middle of a transaction.
    IF current_setting('session_replication_role') = 'replica' THEN
        PERFORM clonesafe.check_replication_role();
    END IF;
    PERFORM clonesafe_api.check_default_access_mode();
    -- The time of a comparison of hashes tells nothing about the secret.
    UPDATE clonesafe.transaction_guards SET round = 1, item = new_item
    WHERE transaction_id = pg_current_xact_id() AND sha256(secret) = (
        SELECT commit_secret_hash FROM clonesafe.sql_functions
        WHERE function_name = new_item.function_names[1] AND role_name = session_user);
    IF NOT FOUND THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the runner can commit an invocation';
    END IF;
END $$;
-- The database's default privileges can withhold this.
GRANT EXECUTE ON PROCEDURE clonesafe_api.authorize_transaction TO PUBLIC;
