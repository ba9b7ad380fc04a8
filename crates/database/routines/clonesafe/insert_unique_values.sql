-- Stores the values of the items whose outcome is 'committed'. Returns the positions, from 1, of
-- those that were already stored or that an earlier item of the batch has. stored_ticks is the
-- result of find_value_ticks for the closed epochs.
CREATE OR REPLACE FUNCTION clonesafe.insert_unique_values(
    outcomes text[], value_items integer[], value_hashes uuid[], stored_ticks integer[],
    open_epoch bigint, tick integer
) RETURNS integer[] LANGUAGE plpgsql AS $$
DECLARE
    renewal_tick integer;
    inserted_hashes uuid[];
    repeated_indexes integer[];
BEGIN
    -- ON CONFLICT descends the index twice and writes a further WAL record, and a repeat is rare.
    IF stored_ticks IS NULL THEN
        BEGIN
            INSERT INTO clonesafe.epoch_values
            SELECT open_epoch, hash, tick FROM (SELECT unnest(value_items), unnest(value_hashes)) AS value (item, hash)
            WHERE outcomes[item] = 'committed' ORDER BY hash;
            RETURN '{}';
        EXCEPTION WHEN unique_violation THEN
        END;
    END IF;

    -- A rejection is final, so its value must not expire while a copy of the item is in flight. An old
    -- value is therefore stored again. A fence is not, because it would outlive its tag and pass for a commit.
    renewal_tick := tick - period_s / 2 FROM clonesafe.retention;
    WITH inserted AS (
        INSERT INTO clonesafe.epoch_values
        SELECT open_epoch, hash, tick
        FROM unnest(value_items, value_hashes) WITH ORDINALITY AS value (item, hash, index)
        WHERE outcomes[item] = 'committed' AND CASE WHEN stored_ticks[index] < renewal_tick
            THEN NOT clonesafe.is_value_fenced(hash, stored_ticks[index]) ELSE stored_ticks[index] IS NULL END
        ORDER BY hash
        ON CONFLICT DO NOTHING RETURNING hash)
    SELECT array_agg(hash) INTO inserted_hashes FROM inserted;
    repeated_indexes := ARRAY(
        SELECT index FROM (
            SELECT index, hash, min(index) OVER (PARTITION BY hash) AS first_index
            FROM unnest(value_items, value_hashes) WITH ORDINALITY AS value (item, hash, index)
            WHERE outcomes[item] = 'committed'
        ) AS candidates
        WHERE index <> first_index OR stored_ticks[index] IS NOT NULL
            OR hash NOT IN (SELECT unnest(inserted_hashes)));
    UPDATE clonesafe.epoch_values SET retention_tick = tick WHERE epoch = open_epoch AND hash = ANY (ARRAY(
        SELECT hash FROM clonesafe.epoch_values
        WHERE epoch = open_epoch
            AND CASE WHEN retention_tick < renewal_tick THEN NOT clonesafe.is_value_fenced(hash, retention_tick) END
            AND hash = ANY (ARRAY(SELECT value_hashes[index] FROM unnest(repeated_indexes) AS index))
        ORDER BY hash FOR NO KEY UPDATE));
    RETURN repeated_indexes;
END $$;
