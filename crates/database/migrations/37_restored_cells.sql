-- Reconciles a restored cell with the others. See journal/decisions/restored-cells.md.

-- In cell 0: the cells whose state merge_cell has yet to apply, since a restore or since this migration.
CREATE TABLE clonesafe.unmerged_cells (cell_index integer PRIMARY KEY);

-- In another cell: the versions that are revoked only because a restored catalog lacks them.
CREATE TABLE clonesafe.lost_versions (version_id bigint PRIMARY KEY);

-- The functions whose placement differs between cells. Any of those cells can have a request ID, so none commits one.
CREATE TABLE clonesafe.placement_conflicts (
    function_name text PRIMARY KEY,
    -- False for a function that release 0.3.0 may have placed twice, until the cells have been compared.
    is_confirmed boolean NOT NULL DEFAULT true
);

INSERT INTO clonesafe.unmerged_cells
SELECT generate_series(1, cell_count - 1) FROM clonesafe.cell WHERE cell_index = 0;

-- That release placed a function in cell 0 after a restore had lost it, and the other cells revoked its versions.
INSERT INTO clonesafe.placement_conflicts
SELECT function_name, false FROM clonesafe.placements, clonesafe.cell, clonesafe.history
WHERE CASE cell.cell_index
    WHEN 0 THEN restored_at_us > 0 AND placements.cell_index = 0
    ELSE catalog_revision[1] > 0 AND placements.cell_index IS DISTINCT FROM 0
        AND function_name IN (SELECT function_name FROM clonesafe.revoked_versions) END;

UPDATE clonesafe.cell SET catalog_digest = NULL,
    imported_restore_us = CASE cell_index WHEN 0 THEN restored_at_us ELSE imported_restore_us END
FROM clonesafe.history;

-- Has no row from a restore of this cell until it has the state that its backup can lack: the catalog or, in
-- cell 0, the state of every other cell.
CREATE OR REPLACE VIEW clonesafe.current_cell AS
SELECT * FROM clonesafe.cell WHERE imported_restore_us = (SELECT restored_at_us FROM clonesafe.history);

-- It gains a parameter with a default.
DROP PROCEDURE IF EXISTS clonesafe.form_cell(bigint[], bigint, integer, integer);
