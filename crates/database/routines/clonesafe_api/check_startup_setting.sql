-- Refuses if code has reset a setting of the connection's handshake, whose value is not the backend's default.
-- A SET clause would hide the caller's search_path.
CREATE OR REPLACE FUNCTION clonesafe_api.check_startup_setting(name text, expected text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    actual pg_catalog.text := pg_catalog.current_setting(name);
    is_reset boolean;
BEGIN
    IF actual OPERATOR(pg_catalog.<>) expected THEN
        -- set_config returns the normalized value.
        is_reset := actual OPERATOR(pg_catalog.<>) pg_catalog.set_config(name, expected, true)
            AND actual OPERATOR(pg_catalog.=) pg_catalog.set_config(name, NULL, true);
        PERFORM pg_catalog.set_config(name, actual, true);
    END IF;
    IF is_reset THEN
        RAISE SQLSTATE 'CS002' USING MESSAGE = pg_catalog.format('SQL rule 4: a routine has reset %s, a setting of the '
            'handshake; send SET as a statement after connecting instead', name);
    END IF;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.check_startup_setting TO PUBLIC;
