-- Refuses if a new session of the caller's role would default to a mode that an invocation's transaction does not have.
-- A backend has the defaults of the role and the database from its login, so their present values come from the catalog.
CREATE OR REPLACE FUNCTION clonesafe_api.check_transaction_defaults() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    entries text[];
    isolation text;
    is_read_only boolean;
BEGIN
    FOR entries IN
        SELECT setconfig FROM pg_db_role_setting
        WHERE setrole IN (0, quote_ident(session_user)::regrole::oid)
            AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
            AND strpos(setconfig::text, 'default_transaction_') > 0
        ORDER BY setrole DESC, setdatabase DESC
    LOOP
        SELECT coalesce(isolation, max(lower(value)) FILTER (WHERE name = 'default_transaction_isolation')),
            coalesce(is_read_only, (max(value) FILTER (WHERE name = 'default_transaction_read_only'))::boolean)
        INTO isolation, is_read_only FROM pg_options_to_table(entries) AS entry (name, value);
    END LOOP;
    IF isolation IS NULL AND current_setting('default_transaction_isolation') <> 'read committed' THEN
        SELECT reset_val INTO isolation FROM pg_settings
        WHERE name = 'default_transaction_isolation' AND source IN ('configuration file', 'command line');
    END IF;
    IF isolation IN ('repeatable read', 'serializable') THEN
        RAISE SQLSTATE 'CS002' USING MESSAGE = format('SQL rule 1: default_transaction_isolation is %s for the role %I, '
            'but an invocation runs at READ COMMITTED; protect the function''s SQL with row locks or constraints, and run '
            'ALTER ROLE %2$I SET default_transaction_isolation = ''read committed''', isolation, session_user);
    ELSIF is_read_only THEN
        RAISE SQLSTATE 'CS002' USING MESSAGE = format('SQL rule 1: default_transaction_read_only is on for the role %I, '
            'but an invocation''s transaction can write; revoke the role''s privileges instead, and run '
            'ALTER ROLE %1$I SET default_transaction_read_only = off', session_user);
    END IF;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.check_transaction_defaults TO PUBLIC;
