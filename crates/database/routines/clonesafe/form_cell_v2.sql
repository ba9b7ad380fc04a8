-- Makes this database a cell, unless it is one. Its functions stay in it, so no request changes its cell.
--
-- With are_others_in_use, a restored cell 0 is from a backup that precedes the cells.
CREATE OR REPLACE PROCEDURE clonesafe.form_cell_v2(
    INOUT marker bigint[], new_catalog_id bigint, new_index integer, new_count integer, are_others_in_use boolean
) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.cell VALUES (true, new_catalog_id, new_index, new_count) ON CONFLICT DO NOTHING;
    IF FOUND THEN
        -- These also wait for the transactions that are adding a function.
        CREATE TRIGGER check_placement AFTER INSERT ON clonesafe.functions
        FOR EACH ROW EXECUTE FUNCTION clonesafe.check_placement();
        CREATE TRIGGER check_placement AFTER INSERT ON clonesafe.sql_functions
        FOR EACH ROW EXECUTE FUNCTION clonesafe.check_placement();
        INSERT INTO clonesafe.placements
        SELECT function_name, new_index FROM clonesafe.functions
        UNION SELECT function_name, new_index FROM clonesafe.sql_functions
        UNION SELECT function_name COLLATE "default", new_index FROM clonesafe.messages;
        INSERT INTO clonesafe.buckets SELECT bucket, bucket % new_count FROM generate_series(0, 4095) AS bucket;
        IF new_index = 0 AND are_others_in_use AND (SELECT restored_at_us > 0 FROM clonesafe.history) THEN
            CALL clonesafe.record_cell_restore();
        ELSIF new_index = 0 THEN
            UPDATE clonesafe.cell SET imported_restore_us = restored_at_us FROM clonesafe.history;
        END IF;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
