-- A bare nextval repeats after a crash or a failover; one that precedes a commit does not.
CREATE OR REPLACE PROCEDURE clonesafe.reserve_version_id(
    INOUT marker bigint[], INOUT version_id bigint DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    version_id := nextval('clonesafe.version_ids');
    CALL clonesafe.commit_with_marker(marker);
END $$;
