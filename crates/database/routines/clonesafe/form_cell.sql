-- Makes this database a cell, unless it is one. Its functions stay in it, so no request changes its cell.
CREATE OR REPLACE PROCEDURE clonesafe.form_cell(
    INOUT marker bigint[], new_catalog_id bigint, new_index integer, new_count integer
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
        UNION SELECT split_part(function_name, '/', 1) COLLATE "default", new_index FROM clonesafe.messages;
        INSERT INTO clonesafe.buckets SELECT bucket, bucket % new_count FROM generate_series(0, 4095) AS bucket;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
