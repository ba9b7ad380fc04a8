-- The returned marker is in this database and in its later copies, but in no earlier copy.
CREATE OR REPLACE PROCEDURE clonesafe.write_marker(INOUT marker bigint[]) LANGUAGE plpgsql AS $$
BEGIN
    CALL clonesafe.commit_with_marker(marker);
END $$;
