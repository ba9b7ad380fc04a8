-- Records that this cell has applied each item that has a source cell.
CREATE OR REPLACE PROCEDURE clonesafe.record_receipts(
    INOUT marker bigint[], function_names text[], request_ids text[], message_ids bigint[], callers text[],
    source_cells integer[], source_request_ids text[], source_indexes integer[], source_counts integer[],
    source_origins text[], encrypted_paths bytea[], families bytea[]
) LANGUAGE plpgsql AS $$
DECLARE
    tick integer := clonesafe.get_retention_tick();
BEGIN
    INSERT INTO clonesafe.message_receipts (
        retention_tick, function_name, request_id, message_id, caller,
        source_cell, source_request_id, source_index, source_count, source_origin, encrypted_path, family)
    SELECT tick, * FROM unnest(
        function_names, request_ids, message_ids, callers, source_cells, source_request_ids, source_indexes, source_counts,
        source_origins, encrypted_paths, families
    ) AS item (name, id, message_id, caller, source_cell)
    WHERE source_cell IS NOT NULL ORDER BY name COLLATE "C", id COLLATE "C", message_id ON CONFLICT DO NOTHING;
    CALL clonesafe.commit_with_marker(marker);
END $$;
