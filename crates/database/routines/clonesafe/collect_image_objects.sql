-- One step of the collector. The caller deletes `garbage_names` from the store, and re-encrypts
-- `stale_ids`. What it leaves undone is returned again after 20 seconds.
CREATE OR REPLACE PROCEDURE clonesafe.collect_image_objects(
    INOUT marker bigint[], current_key_version bigint, deleted_names text[],
    INOUT garbage_names text[] DEFAULT NULL, INOUT stale_ids text[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    released_id bigint;
    expired_ids text[];
BEGIN
    PERFORM clonesafe.lock_image_index();
    SELECT version_id INTO released_id FROM clonesafe.releasable_image_pins LIMIT 1;
    UPDATE clonesafe.image_pins SET is_released = true WHERE version_id = released_id;
    WITH released AS (
        DELETE FROM clonesafe.image_references WHERE version_id = released_id RETURNING object_id)
    UPDATE clonesafe.image_objects SET expires_at = now()
    WHERE expires_at IS NULL AND object_id IN (SELECT object_id FROM released);

    expired_ids := ARRAY(SELECT object_id FROM clonesafe.image_objects
        WHERE expires_at <= now() LIMIT 4096);
    WITH deleted AS (
        DELETE FROM clonesafe.image_objects AS stored
        WHERE object_id = ANY (expired_ids) AND NOT EXISTS (
            SELECT FROM clonesafe.image_references WHERE object_id = stored.object_id)
        RETURNING store_name)
    INSERT INTO clonesafe.image_garbage SELECT store_name, now(), true FROM deleted;
    UPDATE clonesafe.image_objects SET expires_at = NULL WHERE object_id = ANY (expired_ids);

    WITH claimed AS (
        UPDATE clonesafe.image_objects SET reencrypt_after = now() + interval '20 seconds'
        WHERE object_id = ANY (ARRAY(SELECT object_id FROM clonesafe.image_objects
            WHERE key_version < current_key_version AND reencrypt_after <= now()
            LIMIT 16))
        RETURNING object_id)
    SELECT ARRAY(SELECT object_id FROM claimed) INTO stale_ids;

    DELETE FROM clonesafe.image_garbage WHERE store_name = ANY (deleted_names);
    WITH claimed AS (
        UPDATE clonesafe.image_garbage
        SET is_claimed = true, delete_after = now() + interval '20 seconds'
        WHERE store_name = ANY (ARRAY(SELECT store_name FROM clonesafe.image_garbage
            WHERE delete_after <= now() LIMIT 256))
        RETURNING store_name)
    SELECT ARRAY(SELECT store_name FROM claimed) INTO garbage_names;
    CALL clonesafe.commit_with_marker(marker);
END $$;
