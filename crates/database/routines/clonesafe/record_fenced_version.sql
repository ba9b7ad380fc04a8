CREATE OR REPLACE PROCEDURE clonesafe.record_fenced_version(INOUT marker bigint[], version_id bigint)
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.cell SET unfenced_version_ids = array_remove(unfenced_version_ids, version_id);
    CALL clonesafe.commit_with_marker(marker);
END $$;
