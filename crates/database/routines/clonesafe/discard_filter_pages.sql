-- Deletes the filter pages of an epoch, which seal_key_epoch then writes again.
CREATE OR REPLACE PROCEDURE clonesafe.discard_filter_pages(
    damaged_content_id uuid, INOUT is_discarded boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    damaged_epoch bigint;
BEGIN
    SET LOCAL synchronous_commit = off;
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.retention'), 0);
    UPDATE clonesafe.key_epochs SET page_count = NULL WHERE content_id = damaged_content_id
        AND page_count IS NOT NULL
    RETURNING epoch INTO damaged_epoch;
    is_discarded := FOUND;
    DELETE FROM clonesafe.filter_pages WHERE epoch = damaged_epoch;
    COMMIT;
END $$;
