-- It fires after the collector's statement has moved the name to image_garbage.
CREATE OR REPLACE FUNCTION clonesafe.schedule_image_erasure() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.image_garbage SET erase_after = now() WHERE store_name = OLD.store_name;
    UPDATE clonesafe.image_garbage SET erase_after = now(), object_id = NULL
    WHERE object_id = OLD.object_id;
    RETURN NULL;
END $$;
