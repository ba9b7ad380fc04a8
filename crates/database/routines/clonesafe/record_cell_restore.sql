-- Records that this cell has lost its latest reservations and, if it is cell 0, changes that the others have.
CREATE OR REPLACE PROCEDURE clonesafe.record_cell_restore() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.cell SET restored_tick = clonesafe.get_retention_tick() + 1, imported_restore_us = NULL;
    INSERT INTO clonesafe.unmerged_cells AS stored
    SELECT generate_series(1, cell_count - 1), catalog_revision FROM clonesafe.cell WHERE cell_index = 0
    ON CONFLICT (cell_index) DO UPDATE SET backup_revision = excluded.backup_revision WHERE stored.backup_revision IS NULL;
END $$;
