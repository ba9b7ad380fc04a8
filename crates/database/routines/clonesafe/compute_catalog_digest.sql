-- Changes with everything that import_catalog applies.
CREATE OR REPLACE FUNCTION clonesafe.compute_catalog_digest() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN encode(sha256(convert_to(ROW(
        ARRAY(SELECT stored FROM clonesafe.placements AS stored ORDER BY function_name),
        ARRAY(SELECT function_name FROM clonesafe.placement_conflicts WHERE is_confirmed ORDER BY function_name),
        ARRAY(SELECT function_name FROM clonesafe.feeds ORDER BY function_name),
        ARRAY(SELECT stored FROM clonesafe.functions AS stored ORDER BY function_name),
        ARRAY(SELECT (version_id, state) FROM clonesafe.function_versions ORDER BY version_id),
        ARRAY(SELECT (function_name, secret_name, version) FROM clonesafe.secrets
            WHERE encrypted_value IS NOT NULL ORDER BY function_name, secret_name),
        (SELECT revision FROM clonesafe.credential_revision),
        (SELECT period_s FROM clonesafe.retention),
        (SELECT restored_at_us FROM clonesafe.history)
    )::text, 'UTF8')), 'hex');
END $$;
