-- Only for a version that its deploy has not tried to publish, and never will.
CREATE OR REPLACE PROCEDURE clonesafe.release_version_number(INOUT marker bigint[], target_version_id bigint)
LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM clonesafe.version_numbers WHERE version_id = target_version_id;
    CALL clonesafe.commit_with_marker(marker);
END $$;
