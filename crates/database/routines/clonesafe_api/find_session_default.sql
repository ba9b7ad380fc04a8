-- Returns the value that the settings of the caller's role or of the database give a new session. A backend has those
-- from its login, so the present one comes from the catalog.
CREATE OR REPLACE FUNCTION clonesafe_api.find_session_default(name text) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
    RETURN (
        SELECT lower(option_value) FROM pg_db_role_setting, pg_options_to_table(setconfig)
        WHERE setrole IN (0, quote_ident(session_user)::regrole::oid) AND option_name = name
            AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        ORDER BY setrole DESC, setdatabase DESC LIMIT 1);
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.find_session_default TO PUBLIC;
