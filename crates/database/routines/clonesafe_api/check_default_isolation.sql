-- Refuses if a new session of the caller's role would default to a stricter level than an invocation's.
CREATE OR REPLACE FUNCTION clonesafe_api.check_default_isolation() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    isolation text := clonesafe_api.find_session_default('default_transaction_isolation');
BEGIN
    IF isolation IS NULL AND current_setting('default_transaction_isolation') <> 'read committed' THEN
        SELECT reset_val INTO isolation FROM pg_settings
        WHERE name = 'default_transaction_isolation' AND source IN ('configuration file', 'command line');
    END IF;
    IF isolation IN ('repeatable read', 'serializable') THEN
        RAISE SQLSTATE 'CS002' USING MESSAGE = format('SQL rule 1: default_transaction_isolation is %s for the role %I, '
            'but an invocation runs at READ COMMITTED; protect the function''s SQL with row locks or constraints, and run '
            'ALTER ROLE %2$I SET default_transaction_isolation = ''read committed''', isolation, session_user);
    END IF;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.check_default_isolation TO PUBLIC;
