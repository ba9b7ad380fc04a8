-- Cells. See journal/decisions/cells.md. These tables are empty in a cluster with one cell.

CREATE TABLE clonesafe.cell (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    -- The cluster_id of cell 0, whose database holds the catalog.
    catalog_id bigint NOT NULL,
    cell_index integer NOT NULL,
    cell_count integer NOT NULL,
    -- The catalog's restored_at_us and the number of its export: the last one that cell 0 has made, or
    -- that another cell has imported.
    catalog_revision bigint[] NOT NULL DEFAULT '{0, 0}',
    catalog_digest text,
    -- This database's restored_at_us at that import.
    imported_restore_us bigint,
    -- The retention tick of the last restore, which has lost the reservations since its backup.
    restored_tick integer,
    -- Imported as revoked. Their workers can commit until revoke_version has run here.
    unfenced_version_ids bigint[] NOT NULL DEFAULT '{}'
);

-- Has no row from a restore of this cell until the next import, because the backup can lack a revocation.
CREATE VIEW clonesafe.current_cell AS
SELECT * FROM clonesafe.cell
WHERE cell_index = 0 OR imported_restore_us = (SELECT restored_at_us FROM clonesafe.history);

-- Has a row while another cell can hold a value whose reservation this cell has lost.
CREATE VIEW clonesafe.lost_reservations AS
SELECT restored_tick FROM clonesafe.cell WHERE restored_tick > (SELECT expired_tick FROM clonesafe.retention);

CREATE TABLE clonesafe.buckets (
    bucket integer PRIMARY KEY,
    cell_index integer NOT NULL
);

-- A row never changes, and outlasts its function, whose requests stay committed.
CREATE TABLE clonesafe.placements (
    function_name text PRIMARY KEY,
    -- NULL if each request goes to the cell of its bucket.
    cell_index integer
);
