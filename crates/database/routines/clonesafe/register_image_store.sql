-- Returns the ID that the first caller has passed.
CREATE OR REPLACE PROCEDURE clonesafe.register_image_store(INOUT marker bigint[], INOUT new_id text)
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.image_store SET store_id = coalesce(store_id, new_id), is_loss_accepted = false
    RETURNING store_id INTO new_id;
    CALL clonesafe.commit_with_marker(marker);
END $$;
