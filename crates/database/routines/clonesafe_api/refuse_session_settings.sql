-- Precedes a DO statement with this text.
CREATE OR REPLACE FUNCTION clonesafe_api.refuse_session_settings(statement text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF clonesafe_api.classify_source(statement) = 'session' THEN
        RAISE SQLSTATE 'CS002' USING MESSAGE = 'SQL rule 4: a routine can change a session setting (a DO block); '
            'use SET LOCAL there, or send SET as a statement';
    END IF;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.refuse_session_settings TO PUBLIC;
