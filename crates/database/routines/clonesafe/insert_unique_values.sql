-- Stores the values of the items whose outcome is 'committed'. Returns the positions, from 1, of
-- those that were already stored or that an earlier item of the batch has.
CREATE OR REPLACE FUNCTION clonesafe.insert_unique_values(
    outcomes text[], value_items integer[], value_hashes uuid[], tick integer
) RETURNS integer[] LANGUAGE plpgsql AS $$
DECLARE
    inserted_hashes uuid[];
    repeated_indexes integer[];
BEGIN
    WITH inserted AS (
        INSERT INTO clonesafe.unique_values
        SELECT hash, tick FROM unnest(value_items, value_hashes) AS value (item, hash)
        WHERE outcomes[item] = 'committed' ORDER BY hash
        ON CONFLICT DO NOTHING RETURNING hash)
    SELECT array_agg(hash) INTO inserted_hashes FROM inserted;
    IF cardinality(inserted_hashes) = cardinality(value_hashes) THEN
        RETURN '{}';
    END IF;
    repeated_indexes := ARRAY(
        SELECT index FROM (
            SELECT index, hash, min(index) OVER (PARTITION BY hash) AS first_index
            FROM unnest(value_items, value_hashes) WITH ORDINALITY AS value (item, hash, index)
            WHERE outcomes[item] = 'committed'
        ) AS candidates
        WHERE index <> first_index OR hash NOT IN (SELECT unnest(inserted_hashes)));
    -- A rejection is final, so its value must not expire while a copy of the item is in flight.
    UPDATE clonesafe.unique_values SET retention_tick = tick WHERE hash = ANY (ARRAY(
        SELECT hash FROM clonesafe.unique_values
        WHERE hash = ANY (ARRAY(SELECT value_hashes[index] FROM unnest(repeated_indexes) AS index))
            AND retention_tick < tick - (SELECT period_s / 2 FROM clonesafe.retention)
        ORDER BY hash FOR NO KEY UPDATE));
    RETURN repeated_indexes;
END $$;
