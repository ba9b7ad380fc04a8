-- Reads keys of unique values, and fences those with is_fence that are free. The first half of hashes has the
-- keys, and the second a tag for each. A key that is stored with its tag is fenced, and without it committed.
-- states has values of KeyState in cells.proto.
--
-- A fenced key is stored again, so that it lasts as long as the commit that follows. So is an old committed
-- one, as in insert_unique_values.
CREATE OR REPLACE PROCEDURE clonesafe.reserve_unique_values(
    INOUT marker bigint[], hashes uuid[], is_fence boolean[],
    filter_first_epoch bigint, filter_content_id uuid, match_keys integer[], match_epochs bigint[],
    INOUT states integer[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    item_count integer := cardinality(is_fence);
    key_hashes uuid[] := hashes[:item_count];
    tag_hashes uuid[] := hashes[item_count + 1:];
    epochs bigint[];
    open_epoch bigint;
    closed_ticks integer[];
    tick integer;
    renewal_tick integer;
    inserted_indexes integer[];
BEGIN
    -- As in commit_requests_v4.
    LOCK clonesafe.key_epochs IN ROW SHARE MODE;
    epochs := clonesafe.list_unfiltered_epochs(filter_first_epoch, filter_content_id);
    open_epoch := epochs[cardinality(epochs)];
    closed_ticks := clonesafe.find_value_ticks(hashes, trim_array(epochs, 1), match_keys, match_epochs, 0);
    tick := clonesafe.get_retention_tick();
    renewal_tick := tick - period_s / 2 FROM clonesafe.retention;

    WITH candidates AS (
        SELECT DISTINCT ON (key_hash) key_hash, index
        FROM unnest(key_hashes) WITH ORDINALITY AS item (key_hash, index)
        WHERE coalesce(closed_ticks[item_count + index] IS NOT NULL OR closed_ticks[index] < renewal_tick, is_fence[index])
    ), inserted AS (
        INSERT INTO clonesafe.epoch_values SELECT open_epoch, key_hash, tick FROM candidates ORDER BY key_hash
        ON CONFLICT DO NOTHING RETURNING hash)
    SELECT array_agg(index) INTO inserted_indexes FROM candidates WHERE (key_hash IN (SELECT hash FROM inserted)) IS TRUE;

    -- A tag that has expired meanwhile must not return, because a request can have committed its key since.
    INSERT INTO clonesafe.epoch_values
    SELECT open_epoch, tag_hash, tick FROM unnest(tag_hashes) WITH ORDINALITY AS item (tag_hash, index)
    WHERE CASE WHEN index IN (SELECT unnest(inserted_indexes))
        THEN closed_ticks[index] IS NULL OR closed_ticks[item_count + index] IS NOT NULL
        ELSE closed_ticks[item_count + index] > (SELECT expired_tick FROM clonesafe.retention) END
    ORDER BY tag_hash ON CONFLICT DO NOTHING;

    states := ARRAY(
        SELECT CASE
            WHEN closed_ticks[index] IS NULL AND index IN (SELECT unnest(inserted_indexes)) THEN 3
            WHEN (SELECT true FROM clonesafe.epoch_values WHERE epoch = open_epoch AND hash = tag_hash) THEN 2
            WHEN closed_ticks[index] IS NOT NULL
                OR (SELECT true FROM clonesafe.epoch_values WHERE epoch = open_epoch AND hash = key_hash) THEN 1
            ELSE 0 END
        FROM unnest(key_hashes, tag_hashes) WITH ORDINALITY AS item (key_hash, tag_hash, index));
    IF states && '{1, 2}' THEN
        UPDATE clonesafe.epoch_values SET retention_tick = tick WHERE epoch = open_epoch AND hash = ANY (ARRAY(
            SELECT hash FROM clonesafe.epoch_values
            WHERE epoch = open_epoch AND hash = ANY (hashes) AND retention_tick < CASE WHEN hash IN (
                SELECT item_hash FROM unnest(hashes, states || states) AS item (item_hash, state) WHERE state = 2
            ) THEN tick ELSE renewal_tick END
            ORDER BY hash FOR NO KEY UPDATE));
    END IF;
    IF EXISTS (SELECT FROM clonesafe.lost_reservations) THEN
        states := array_replace(states, 3, 2);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
