-- Confirms erased_names. The caller writes tombstones to due_names, or gets them again after 20 seconds.
CREATE OR REPLACE PROCEDURE clonesafe.claim_image_erasures(
    INOUT marker bigint[], erased_names text[], INOUT due_names text[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_image_index();
    UPDATE clonesafe.image_garbage SET erase_after = NULL WHERE store_name = ANY (erased_names);
    due_names := ARRAY(SELECT store_name FROM clonesafe.due_image_erasures LIMIT 256);
    UPDATE clonesafe.image_garbage SET erase_after = now() + interval '20 seconds'
    WHERE store_name = ANY (due_names);
    CALL clonesafe.commit_with_marker(marker);
END $$;
