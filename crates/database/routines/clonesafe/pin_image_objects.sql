-- object_ids has an object once for each upload of the version that needed it. The grace period ends
-- with the last upload, so that a revocation erases the object at once, but never under another deploy.
CREATE OR REPLACE PROCEDURE clonesafe.pin_image_objects(
    INOUT marker bigint[], pinned_id bigint, object_ids text[], INOUT is_pinned boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    pinned record;
BEGIN
    PERFORM clonesafe.lock_image_index();
    is_pinned := (SELECT count(DISTINCT id) FROM unnest(object_ids) AS id) = (
        SELECT count(*) FROM clonesafe.image_objects WHERE object_id = ANY (object_ids));
    INSERT INTO clonesafe.image_pins SELECT pinned_id WHERE is_pinned ON CONFLICT DO NOTHING;
    IF FOUND THEN
        INSERT INTO clonesafe.image_references SELECT DISTINCT pinned_id, unnest(object_ids);
        FOR pinned IN SELECT id, count(*) FROM unnest(object_ids) AS id GROUP BY id LOOP
            UPDATE clonesafe.image_objects SET upload_count = greatest(upload_count - pinned.count, 0),
                expires_at = CASE WHEN upload_count > pinned.count THEN expires_at END
            WHERE object_id = pinned.id;
        END LOOP;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
