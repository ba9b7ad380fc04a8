-- Precedes a revocation that a tombstone causes. The version's remaining objects can be those of later
-- versions that this database lacks, which a restore of a later backup still needs.
CREATE OR REPLACE PROCEDURE clonesafe.delay_image_collection(INOUT marker bigint[], target_version_id bigint)
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_image_index();
    UPDATE clonesafe.image_objects SET expires_at = now() + interval '24 hours'
    WHERE object_id = ANY (ARRAY(
        SELECT object_id FROM clonesafe.image_references WHERE version_id = target_version_id));
    CALL clonesafe.commit_with_marker(marker);
END $$;
