-- Refuses if the function has written a table although a new session of its role would default to the read-only mode.
CREATE OR REPLACE FUNCTION clonesafe_api.check_default_access_mode() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF clonesafe_api.find_session_default('default_transaction_read_only')::boolean THEN
        PERFORM FROM pg_locks LEFT JOIN pg_class ON oid = relation
        WHERE pid = pg_backend_pid() AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
            AND relnamespace IS DISTINCT FROM 'clonesafe'::regnamespace;
        IF FOUND THEN
            RAISE SQLSTATE 'CS002' USING MESSAGE = format('SQL rule 1: the invocation has written although '
                'default_transaction_read_only is on for the role %I; to allow that, run '
                'ALTER ROLE %1$I SET default_transaction_read_only = off', session_user);
        END IF;
    END IF;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.check_default_access_mode TO PUBLIC;
