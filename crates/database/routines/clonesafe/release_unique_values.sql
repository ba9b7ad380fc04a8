-- Deletes what insert_unique_values stored for the items that repeat a value, and for those that
-- were rejected afterwards. Returns the former, each with the index of a value among its own.
--
-- The outcome is 'duplicate' if the value was held only by an item that is itself rejected.
CREATE OR REPLACE FUNCTION clonesafe.release_unique_values(
    inserted_outcomes text[], outcomes text[], value_items integer[], value_hashes uuid[],
    repeated_indexes integer[], stored_ticks integer[], open_epoch bigint
) RETURNS TABLE (rejected_item integer, outcome text, value_index integer) LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM clonesafe.epoch_values WHERE epoch = open_epoch AND hash = ANY (ARRAY(
        SELECT hash FROM unnest(value_items, value_hashes) WITH ORDINALITY AS value (item, hash, index)
        WHERE inserted_outcomes[item] = 'committed'
            AND index NOT IN (SELECT unnest(repeated_indexes))
            AND (outcomes[item] <> 'committed' OR item IN (
                SELECT value_items[repeated_index] FROM unnest(repeated_indexes) AS repeated_index))));
    RETURN QUERY
        SELECT DISTINCT ON (1) value_items[index],
            CASE WHEN stored_ticks[index] IS NOT NULL OR (
                SELECT true FROM clonesafe.epoch_values WHERE epoch = open_epoch AND hash = value_hashes[index]
            ) THEN 'repeated_value' ELSE 'duplicate' END,
            index - array_position(value_items, value_items[index])
        FROM unnest(repeated_indexes) AS index WHERE outcomes[value_items[index]] = 'committed'
        ORDER BY 1, 2 DESC, 3;
END $$;
