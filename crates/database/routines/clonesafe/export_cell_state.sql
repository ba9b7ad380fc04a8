-- Returns what this cell knows and a restored catalog can lack, for merge_cell.
CREATE OR REPLACE FUNCTION clonesafe.export_cell_state() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT json_build_object(
        'catalog_id', catalog_id,
        'cell_index', cell_index,
        'revision', catalog_revision::text,
        'placements', ARRAY(SELECT stored FROM clonesafe.placements AS stored),
        'placement_conflicts', ARRAY(SELECT function_name FROM clonesafe.placement_conflicts WHERE is_confirmed),
        'feeds', ARRAY(SELECT function_name FROM clonesafe.feeds),
        'revoked_version_ids', ARRAY(
            SELECT version_id FROM clonesafe.revoked_versions EXCEPT TABLE clonesafe.lost_versions),
        'revoked_access_key_ids', ARRAY(
            SELECT access_key_id FROM clonesafe.credentials WHERE is_revoked UNION TABLE clonesafe.revoked_access_keys),
        'paused_functions', ARRAY(SELECT stored FROM clonesafe.functions AS stored WHERE is_paused),
        'retention_period_s', (SELECT period_s FROM clonesafe.retention)
    ) FROM clonesafe.cell);
END $$;
