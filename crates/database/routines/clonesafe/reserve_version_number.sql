CREATE OR REPLACE PROCEDURE clonesafe.reserve_version_number(
    INOUT marker bigint[], new_version_id bigint, name text, INOUT number integer DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_catalog();
    number := clonesafe.assign_version_number(new_version_id, name);
    CALL clonesafe.commit_with_marker(marker);
END $$;
