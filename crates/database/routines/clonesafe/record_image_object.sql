-- Points an object at a name that has been written. A re-encryption passes the name that it read,
-- and changes nothing if the object has been replaced or collected since.
CREATE OR REPLACE FUNCTION clonesafe.record_image_object(
    new_id text, new_name text, new_key_version bigint, expected_name text
) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    old_name text := (SELECT store_name FROM clonesafe.image_objects WHERE object_id = new_id);
BEGIN
    IF old_name = new_name THEN
        RETURN true;
    END IF;
    DELETE FROM clonesafe.image_garbage WHERE store_name = new_name AND NOT is_claimed
        AND (expected_name IS NULL OR expected_name = old_name);
    IF NOT FOUND THEN
        INSERT INTO clonesafe.image_garbage VALUES (new_name, now(), true)
        ON CONFLICT (store_name) DO UPDATE SET delete_after = now(), is_claimed = true;
        RETURN false;
    END IF;
    INSERT INTO clonesafe.image_objects
    VALUES (new_id, new_name, new_key_version, now() + clonesafe.get_image_grace_period())
    ON CONFLICT (object_id) DO UPDATE
    SET store_name = new_name, key_version = new_key_version, reencrypt_after = now();
    IF expected_name IS NULL THEN
        PERFORM clonesafe.renew_image_object(new_id);
    END IF;
    INSERT INTO clonesafe.image_garbage SELECT old_name, now(), true, new_id WHERE old_name IS NOT NULL;
    RETURN true;
END $$;
