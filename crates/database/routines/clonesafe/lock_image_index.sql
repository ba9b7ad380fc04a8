-- Serializes all changes, since each one locks many objects.
CREATE OR REPLACE FUNCTION clonesafe.lock_image_index() RETURNS void LANGUAGE sql AS $$
    SELECT pg_advisory_xact_lock(hashtext('clonesafe.image_objects'), 0);
$$;
