-- Applies another cell's result of export_cell_state to the catalog. The caller has read that after restore_us,
-- which is this database's restored_at_us. A restored cell 0 becomes current with the last cell's state.
CREATE OR REPLACE PROCEDURE clonesafe.merge_cell(INOUT marker bigint[], restore_us bigint, document text)
LANGUAGE plpgsql AS $$
DECLARE
    other jsonb := document;
    other_index integer := other['cell_index'];
    no_marker bigint[];
    revoked_id bigint;
    revoked_key_ids text[];
    restored_revision bigint[];
BEGIN
    IF NOT EXISTS (SELECT FROM clonesafe.cell WHERE catalog_id = other['catalog_id']::bigint AND cell_index = 0) THEN
        RAISE 'this database is not cell 0 of the cluster';
    END IF;
    CALL clonesafe.merge_feeds(other);
    FOREACH revoked_id IN ARRAY ARRAY(
        SELECT version_id FROM clonesafe.function_versions WHERE state <> 'revoked' AND clonesafe.is_cell_outdated()
        INTERSECT SELECT jsonb_array_elements(other['revoked_version_ids'])::bigint
    ) LOOP
        CALL clonesafe.revoke_version(no_marker, revoked_id);
    END LOOP;

    PERFORM clonesafe.lock_catalog();
    CALL clonesafe.merge_placements(other);
    DELETE FROM clonesafe.unmerged_cells USING clonesafe.history
    WHERE cell_index = other_index AND restored_at_us = restore_us RETURNING backup_revision INTO restored_revision;
    IF FOUND THEN
        IF (other->>'revision')::bigint[] > restored_revision THEN
            revoked_key_ids := ARRAY(SELECT jsonb_array_elements_text(other['revoked_access_key_ids']));
            CALL clonesafe.revoke_credentials(no_marker, revoked_key_ids);
            UPDATE clonesafe.functions AS own SET is_paused = true, pause_ticket = paused.pause_ticket
            FROM jsonb_populate_recordset(NULL::clonesafe.functions, other['paused_functions']) AS paused
            WHERE own.function_name = paused.function_name AND own.pause_ticket < paused.pause_ticket
                AND NOT own.is_deleted;
            PERFORM pg_advisory_xact_lock(hashtext('clonesafe.retention'), 0);
            UPDATE clonesafe.retention SET period_s = greatest(period_s, other['retention_period_s']::integer);
        END IF;
        IF NOT EXISTS (SELECT FROM clonesafe.unmerged_cells) THEN
            DELETE FROM clonesafe.placement_conflicts WHERE NOT is_confirmed;
            UPDATE clonesafe.cell SET imported_restore_us = restore_us;
        END IF;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
