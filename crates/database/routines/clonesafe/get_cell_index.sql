CREATE OR REPLACE FUNCTION clonesafe.get_cell_index() RETURNS integer LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((SELECT cell_index FROM clonesafe.cell), 0);
END $$;
