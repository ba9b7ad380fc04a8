-- Records in the catalog how many migrations the function's cell has applied.
CREATE OR REPLACE PROCEDURE clonesafe.record_migration_count(INOUT marker bigint[], name text, new_count integer)
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.placements SET migration_count = new_count WHERE function_name = name;
    CALL clonesafe.commit_with_marker(marker);
END $$;
