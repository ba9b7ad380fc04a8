-- Omits the plain INSERT. Like the other variants, it is only for a load without repeated values.
CREATE FUNCTION clonesafe.insert_unique_values(
    outcomes text[], value_items integer[], value_hashes uuid[], tick integer
) RETURNS TABLE (rejected_item integer, outcome text, value_index integer) LANGUAGE plpgsql AS $$
DECLARE
    inserted_hashes uuid[];
BEGIN
    WITH inserted AS (
        INSERT INTO clonesafe.unique_values
        SELECT hash, tick FROM unnest(value_items, value_hashes) AS value (item, hash)
        WHERE outcomes[item] = 'committed' ORDER BY hash
        ON CONFLICT DO NOTHING RETURNING hash)
    SELECT array_agg(hash) INTO inserted_hashes FROM inserted;
    ASSERT cardinality(inserted_hashes) = cardinality(value_hashes);
END $$;
