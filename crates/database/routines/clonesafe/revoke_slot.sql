CREATE OR REPLACE PROCEDURE clonesafe.revoke_slot(
    INOUT marker bigint[], target_host_id text, target_slot_index integer, target_generation bigint
) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.slots SET generation = NULL
    WHERE host_id = target_host_id AND slot_index = target_slot_index
        AND generation = target_generation;
    CALL clonesafe.commit_with_marker(marker);
END $$;
