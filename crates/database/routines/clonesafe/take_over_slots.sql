-- Commits takeovers that no write carries. An element of generations is the one that the slot holds for
-- the sequence, which is the first copy's if the call was resent. Otherwise it is NULL if the lease is
-- not live, -1 if the version is revoked, and 0 if the slot was revoked or has a later sequence.
CREATE OR REPLACE PROCEDURE clonesafe.take_over_slots(
    INOUT marker bigint[], host_ids text[], epochs bigint[], slot_indexes integer[],
    sequences bigint[], version_ids bigint[], INOUT generations bigint[]
) LANGUAGE plpgsql AS $$
DECLARE
    is_live boolean[];
    revoked_ids bigint[];
BEGIN
    SELECT * INTO is_live, revoked_ids FROM clonesafe.apply_takeovers(
        host_ids, epochs, slot_indexes, sequences, version_ids, generations);
    generations := ARRAY(
        SELECT CASE WHEN is_live[index] IS NOT TRUE THEN NULL
            WHEN version_ids[index] = ANY (revoked_ids) THEN -1 ELSE coalesce((
            SELECT generation FROM clonesafe.slots
            WHERE host_id = host_ids[index] AND slot_index = slot_indexes[index]
                AND sequence = sequences[index]), 0) END
        FROM generate_subscripts(host_ids, 1) AS index);
    CALL clonesafe.commit_with_marker(marker);
END $$;
