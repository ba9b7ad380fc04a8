-- Stores a version without traffic. number is NULL if the function was deleted during the build.
CREATE OR REPLACE PROCEDURE clonesafe.publish_version(
    INOUT marker bigint[], new_version_id bigint, name text, new_image_id text, encoded bytea,
    INOUT number integer DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_catalog();
    INSERT INTO clonesafe.functions AS stored VALUES (name)
    ON CONFLICT (function_name)
        DO UPDATE SET is_deleted = false WHERE stored.delete_ticket < new_version_id;
    IF FOUND THEN
        number := clonesafe.assign_version_number(new_version_id, name);
        INSERT INTO clonesafe.function_versions
        VALUES (new_version_id, name, new_image_id, encoded, number)
        ON CONFLICT (version_id) DO NOTHING;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
