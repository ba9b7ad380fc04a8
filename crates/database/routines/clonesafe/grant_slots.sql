-- Called by lease nodes of release 0.2.0, which reserve no ranges.
CREATE OR REPLACE PROCEDURE clonesafe.grant_slots(
    INOUT marker bigint[], host_ids text[], epochs bigint[], slot_indexes integer[],
    sequences bigint[], version_ids bigint[], highest_seen bigint,
    INOUT generations bigint[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    item_count integer := cardinality(host_ids);
    first_generation bigint := clonesafe.allocate_generations(item_count, highest_seen);
BEGIN
    generations := ARRAY(SELECT generate_series(first_generation, first_generation + item_count - 1));
    CALL clonesafe.take_over_slots(
        marker, host_ids, epochs, slot_indexes, sequences, version_ids, generations);
END $$;
