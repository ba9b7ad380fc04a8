-- Returns the latest tick of each stored value, at the value's index, or NULL if none is stored. It searches
-- searched_epochs for every value, and match_epochs[N] for the one whose index is match_keys[N] - item_count.
--
-- It is STABLE, so equal values get equal results although expiry runs concurrently.
CREATE OR REPLACE FUNCTION clonesafe.find_value_ticks(
    value_hashes uuid[], searched_epochs bigint[], match_keys integer[], match_epochs bigint[],
    item_count integer
) RETURNS integer[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    searched_epoch bigint;
    stored record;
    value_index integer;
    ticks integer[];
BEGIN
    FOREACH searched_epoch IN ARRAY searched_epochs LOOP
        FOR stored IN
            SELECT index, retention_tick FROM unnest(value_hashes) WITH ORDINALITY AS value (hash, index), LATERAL (
                SELECT retention_tick FROM clonesafe.unique_values
                WHERE epoch = searched_epoch AND hash = value.hash OFFSET 0) AS found
        LOOP
            ticks[stored.index] := greatest(ticks[stored.index], stored.retention_tick);
        END LOOP;
    END LOOP;
    FOR match_index IN 1..coalesce(cardinality(match_keys), 0) LOOP
        value_index := match_keys[match_index] - item_count;
        CONTINUE WHEN value_index < 1;
        FOR stored IN
            SELECT value_index::bigint AS index, retention_tick FROM clonesafe.unique_values
            WHERE epoch = match_epochs[match_index] AND hash = value_hashes[value_index]
        LOOP
            ticks[value_index] := greatest(ticks[value_index], stored.retention_tick);
        END LOOP;
    END LOOP;
    RETURN ticks;
END $$;
