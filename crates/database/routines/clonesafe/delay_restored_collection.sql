-- The deploys and writes that were unfinished in a backup can have been published afterwards. So their objects stay
-- for 24 hours after a restore, for a return to the original or a restore of a later backup.
CREATE OR REPLACE PROCEDURE clonesafe.delay_restored_collection() LANGUAGE plpgsql AS $$
DECLARE
    end_time timestamptz := now() + interval '24 hours';
BEGIN
    PERFORM clonesafe.lock_image_index();
    UPDATE clonesafe.image_objects AS stored SET expires_at = end_time
    WHERE expires_at < end_time
        AND NOT EXISTS (SELECT FROM clonesafe.image_references WHERE object_id = stored.object_id);
    UPDATE clonesafe.image_pins SET pinned_at = end_time - clonesafe.get_image_grace_period()
    WHERE NOT is_released AND version_id NOT IN (SELECT version_id FROM clonesafe.function_versions);
    UPDATE clonesafe.image_garbage SET delete_after = end_time WHERE NOT is_claimed AND delete_after < end_time;
END $$;
