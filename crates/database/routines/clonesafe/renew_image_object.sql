-- Keeps an object that an upload wants to reuse for another grace period, if it exists.
CREATE OR REPLACE FUNCTION clonesafe.renew_image_object(renewed_id text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.image_objects SET expires_at = now() + clonesafe.get_image_grace_period(),
        upload_count = CASE WHEN expires_at > now() THEN upload_count + 1 ELSE 1 END
    WHERE object_id = renewed_id;
    RETURN FOUND;
END $$;
