-- Returns whether this database is a cell that waits for the other cells' state, as after its restore.
CREATE OR REPLACE FUNCTION clonesafe.is_cell_outdated() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM clonesafe.cell) AND NOT EXISTS (SELECT FROM clonesafe.current_cell);
END $$;
