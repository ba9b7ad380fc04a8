-- Calls one of the three functions above for each array index, in order and in one commit.
CREATE OR REPLACE PROCEDURE clonesafe.change_image_index(
    INOUT marker bigint[], kinds text[], object_ids text[], store_names text[],
    key_versions bigint[], expected_names text[], INOUT results boolean[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_image_index();
    results := '{}';
    FOR i IN 1..cardinality(kinds) LOOP
        results := results || CASE kinds[i]
            WHEN 'renew' THEN clonesafe.renew_image_object(object_ids[i])
            WHEN 'reserve' THEN clonesafe.reserve_store_name(object_ids[i], store_names[i])
            WHEN 'record' THEN clonesafe.record_image_object(
                object_ids[i], store_names[i], key_versions[i], expected_names[i])
        END;
    END LOOP;
    CALL clonesafe.commit_with_marker(marker);
END $$;
