-- Stores a function's placement unless it has one, and returns the stored one.
CREATE OR REPLACE PROCEDURE clonesafe.place_function(INOUT marker bigint[], name text, INOUT placement integer)
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM clonesafe.unmerged_cells, clonesafe.history WHERE restored_at_us > 0)
        AND NOT EXISTS (SELECT FROM clonesafe.placements WHERE function_name = name)
    THEN
        RAISE 'another cell can have a placement of % that the restore of cell 0 has lost; start all cells', name;
    END IF;
    INSERT INTO clonesafe.placements VALUES (name, placement) ON CONFLICT DO NOTHING;
    SELECT cell_index INTO placement FROM clonesafe.placements WHERE function_name = name;
    CALL clonesafe.commit_with_marker(marker);
END $$;
