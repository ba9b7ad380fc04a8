-- Returns what the other cells need of the catalog, as of one snapshot. The row lock orders the exports, so
-- one with a higher revision has a later snapshot. The commit makes that snapshot survive a failover.
CREATE OR REPLACE PROCEDURE clonesafe.export_catalog(INOUT marker bigint[], INOUT document text DEFAULT NULL)
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.cell SET catalog_revision = ARRAY[restored_at_us, catalog_revision[2] + 1]
    FROM clonesafe.history;
    SELECT json_build_object(
        'catalog_id', catalog_id,
        'revision', catalog_revision::text,
        'awaited_cells', ARRAY(SELECT cell_index FROM clonesafe.unmerged_cells WHERE clonesafe.is_cell_outdated()),
        'digest', clonesafe.compute_catalog_digest(),
        'placements', ARRAY(SELECT stored FROM clonesafe.placements AS stored),
        'placement_conflicts', ARRAY(SELECT function_name FROM clonesafe.placement_conflicts WHERE is_confirmed),
        'feeds', ARRAY(SELECT function_name FROM clonesafe.feeds),
        'functions', ARRAY(SELECT stored FROM clonesafe.functions AS stored),
        'versions', ARRAY(SELECT stored FROM clonesafe.function_versions AS stored),
        'secrets', ARRAY(SELECT stored FROM clonesafe.secrets AS stored WHERE encrypted_value IS NOT NULL),
        'credentials', ARRAY(SELECT stored FROM clonesafe.credentials AS stored),
        'credential_revision', (SELECT revision FROM clonesafe.credential_revision),
        'retention_period_s', (SELECT period_s FROM clonesafe.retention),
        'first_version_id', (SELECT first_version_id FROM clonesafe.history)
    ) INTO STRICT document FROM clonesafe.cell WHERE cell_index = 0;
    CALL clonesafe.commit_with_marker(marker);
END $$;
