-- Stores a function's placement unless it has one, and returns the stored one.
CREATE OR REPLACE PROCEDURE clonesafe.place_function(INOUT marker bigint[], name text, INOUT placement integer)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.placements VALUES (name, placement) ON CONFLICT DO NOTHING;
    SELECT cell_index INTO placement FROM clonesafe.placements WHERE function_name = name;
    CALL clonesafe.commit_with_marker(marker);
END $$;
