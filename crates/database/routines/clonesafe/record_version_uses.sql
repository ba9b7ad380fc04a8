-- Keeps set_traffic from deleting, for 30 days, the versions that another cell's messages name.
CREATE OR REPLACE PROCEDURE clonesafe.record_version_uses(
    INOUT marker bigint[], function_names text[], version_numbers integer[]
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_catalog();
    UPDATE clonesafe.function_versions SET last_active_at = now()
    WHERE (function_name, version_number) IN (SELECT * FROM unnest(function_names, version_numbers));
    CALL clonesafe.commit_with_marker(marker);
END $$;
