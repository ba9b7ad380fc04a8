-- Records that the outbox of each of cell_indexes can have messages for each of target_names.
CREATE OR REPLACE PROCEDURE clonesafe.add_call_sources(INOUT marker bigint[], target_names text[], cell_indexes integer[])
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.call_sources
    SELECT * FROM unnest(target_names) AS name, unnest(cell_indexes) AS index ORDER BY name, index
    ON CONFLICT DO NOTHING;
    CALL clonesafe.commit_with_marker(marker);
END $$;
