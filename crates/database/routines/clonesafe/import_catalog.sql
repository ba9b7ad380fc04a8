-- Applies a result of export_catalog, unless this cell has a later one. The caller must then fence the workers
-- of version_ids.
--
-- A document with is_retained can precede acknowledged changes, so it does not make an outdated cell current.
-- One with awaited_cells is complete only for a current cell whose own state cell 0 has merged.
CREATE OR REPLACE PROCEDURE clonesafe.import_catalog(
    INOUT marker bigint[], document text, INOUT version_ids bigint[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    catalog jsonb := document;
    new_revision bigint[] := catalog->>'revision';
    own clonesafe.cell;
    revoked_ids bigint[];
BEGIN
    IF NOT EXISTS (SELECT FROM clonesafe.cell WHERE catalog_id = catalog['catalog_id']::bigint AND cell_index > 0) THEN
        RAISE 'this database is no cell of the cluster';
    END IF;
    CALL clonesafe.merge_feeds(catalog);
    PERFORM clonesafe.lock_catalog();
    SELECT * INTO own FROM clonesafe.cell;
    IF catalog ? 'is_retained' AND (clonesafe.is_cell_outdated() OR new_revision <= own.catalog_revision) THEN
        NULL;
    ELSIF catalog['awaited_cells'] @> to_jsonb(own.cell_index)
        OR catalog['awaited_cells'] <> '[]' AND clonesafe.is_cell_outdated()
    THEN
        RAISE 'cell 0 was restored, and waits for the state of the cells %; start their databases, and a gateway of a release after 0.3.0',
            catalog['awaited_cells'];
    ELSIF new_revision[1] < (SELECT catalog_revision[1] FROM clonesafe.current_cell) THEN
        RAISE 'this cell follows a later restore of cell 0; run `clonesafe restore` for cell 0';
    ELSIF new_revision[1] <> own.catalog_revision[1] OR new_revision > own.catalog_revision
        OR NOT EXISTS (SELECT FROM clonesafe.current_cell)
    THEN
        -- A restored catalog can have lost the rollback or the deletion that held these messages.
        IF new_revision[1] <> (SELECT catalog_revision[1] FROM clonesafe.current_cell) THEN
            CALL clonesafe.suspend_queues();
        END IF;
        CALL clonesafe.merge_placements(catalog);
        DELETE FROM clonesafe.placement_conflicts WHERE NOT is_confirmed;
        revoked_ids := ARRAY(SELECT version_id FROM clonesafe.revoked_versions);
        CALL clonesafe.import_functions(catalog);
        UPDATE clonesafe.cell
        SET catalog_revision = new_revision, imported_restore_us = restored_at_us,
            -- Without a digest, a gateway passes this cell's conflicts to merge_cell.
            catalog_digest = CASE WHEN catalog['placement_conflicts'] @> to_jsonb(ARRAY(
                SELECT function_name FROM clonesafe.placement_conflicts)) THEN catalog->>'digest' END,
            unfenced_version_ids = unfenced_version_ids
                || ARRAY(SELECT version_id FROM clonesafe.revoked_versions EXCEPT SELECT unnest(revoked_ids))
        FROM clonesafe.history;

        DELETE FROM clonesafe.secrets;
        INSERT INTO clonesafe.secrets
        SELECT * FROM jsonb_populate_recordset(NULL::clonesafe.secrets, catalog['secrets']);
        UPDATE clonesafe.credential_revision SET revision = catalog->>'credential_revision'
        WHERE revision <> catalog->>'credential_revision';
        IF FOUND THEN
            INSERT INTO clonesafe.revoked_access_keys
            SELECT access_key_id FROM clonesafe.credentials WHERE is_revoked ON CONFLICT DO NOTHING;
            DELETE FROM clonesafe.credentials;
            INSERT INTO clonesafe.credentials
            SELECT * FROM jsonb_populate_recordset(NULL::clonesafe.credentials, catalog['credentials']);
        END IF;
        IF catalog['retention_period_s']::integer <> (SELECT period_s FROM clonesafe.retention) THEN
            PERFORM pg_advisory_xact_lock(hashtext('clonesafe.retention'), 0);
            UPDATE clonesafe.retention SET period_s = catalog['retention_period_s']::integer;
        END IF;
    END IF;
    version_ids := unfenced_version_ids FROM clonesafe.cell;
    CALL clonesafe.commit_with_marker(marker);
END $$;
