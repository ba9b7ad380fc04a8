-- A build that moves to another host gets a version ID above its ticket, and publish_version would
-- take that for a deployment that started after a deletion.
CREATE OR REPLACE PROCEDURE clonesafe.publish_version_with_ticket(
    INOUT marker bigint[], ticket bigint, new_version_id bigint, name text, new_image_id text,
    encoded bytea, INOUT number integer DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    no_marker bigint[];
BEGIN
    PERFORM clonesafe.lock_catalog();
    IF NOT EXISTS (
        SELECT FROM clonesafe.functions WHERE function_name = name AND delete_ticket > ticket
    ) THEN
        CALL clonesafe.publish_version(no_marker, new_version_id, name, new_image_id, encoded, number);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
