-- Called by release 0.3.0, which does not say whether the other cells are in use.
CREATE OR REPLACE PROCEDURE clonesafe.form_cell(
    INOUT marker bigint[], new_catalog_id bigint, new_index integer, new_count integer
) LANGUAGE plpgsql AS $$
BEGIN
    CALL clonesafe.form_cell_v2(marker, new_catalog_id, new_index, new_count, true);
END $$;
