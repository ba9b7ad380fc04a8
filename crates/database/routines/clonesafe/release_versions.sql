CREATE OR REPLACE PROCEDURE clonesafe.release_versions(INOUT marker bigint[]) LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM clonesafe.function_versions WHERE retained_until <= now()) THEN
        marker := NULL;
        RETURN;
    END IF;
    PERFORM clonesafe.lock_catalog();
    UPDATE clonesafe.function_versions SET retained_until = NULL WHERE retained_until <= now();
    CALL clonesafe.commit_with_marker(marker);
END $$;
