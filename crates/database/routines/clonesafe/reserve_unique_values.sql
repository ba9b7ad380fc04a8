-- Reserves values whose home is this cell for requests of other cells. The first half of hashes has each
-- value's key, on which reservations and this cell's commits meet. The second half has a key of the value
-- together with the request ID, by which a retry finds its own reservation. Both expire like a committed value.
CREATE OR REPLACE PROCEDURE clonesafe.reserve_unique_values(
    INOUT marker bigint[], hashes uuid[],
    filter_first_epoch bigint, filter_content_id uuid, match_keys integer[], match_epochs bigint[],
    INOUT is_reserved boolean[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    item_count integer := cardinality(hashes) / 2;
    value_hashes uuid[] := hashes[:item_count];
    owner_hashes uuid[] := hashes[item_count + 1:];
    epochs bigint[];
    open_epoch bigint;
    stored_ticks integer[];
    tick integer;
    inserted_count integer;
BEGIN
    -- As in commit_requests_v3.
    LOCK clonesafe.key_epochs IN ROW SHARE MODE;
    epochs := clonesafe.list_unfiltered_epochs(filter_first_epoch, filter_content_id);
    open_epoch := epochs[cardinality(epochs)];
    stored_ticks := clonesafe.find_value_ticks(hashes, trim_array(epochs, 1), match_keys, match_epochs, 0);
    tick := clonesafe.get_retention_tick();

    -- A reservation in a closed epoch can expire at any moment, so its owner must win the open one too.
    WITH candidates AS (
        SELECT DISTINCT ON (value_hash) value_hash, owner_hash
        FROM unnest(value_hashes, owner_hashes) WITH ORDINALITY AS item (value_hash, owner_hash, index)
        WHERE stored_ticks[index] IS NULL OR stored_ticks[item_count + index] IS NOT NULL
    ), inserted AS (
        INSERT INTO clonesafe.epoch_values SELECT open_epoch, value_hash, tick FROM candidates ORDER BY value_hash
        ON CONFLICT DO NOTHING RETURNING hash)
    INSERT INTO clonesafe.epoch_values
    SELECT open_epoch, owner_hash, tick FROM candidates WHERE (value_hash IN (SELECT hash FROM inserted)) IS TRUE;
    GET DIAGNOSTICS inserted_count = ROW_COUNT;

    is_reserved := array_fill(true, ARRAY[item_count]);
    IF inserted_count < item_count THEN
        is_reserved := ARRAY(
            SELECT (SELECT true FROM clonesafe.epoch_values WHERE epoch = open_epoch AND hash = owner_hash) IS TRUE
            FROM unnest(owner_hashes) AS owner_hash);
        -- The retention period starts with the commit that follows.
        UPDATE clonesafe.epoch_values SET retention_tick = tick WHERE epoch = open_epoch AND hash = ANY (ARRAY(
            SELECT hash FROM clonesafe.epoch_values
            WHERE epoch = open_epoch AND retention_tick < tick AND hash = ANY (ARRAY(
                SELECT own_hash FROM unnest(hashes, is_reserved || is_reserved) AS item (own_hash, is_own) WHERE is_own))
            ORDER BY hash FOR NO KEY UPDATE));
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
