-- Returns a function's batches from the one that has after_position, until they hold max_count later entries or max_bytes.
CREATE OR REPLACE FUNCTION clonesafe.read_feed_batches(
    name text, after_position bigint, max_count bigint, max_bytes bigint
) RETURNS SETOF clonesafe.feed_batches LANGUAGE plpgsql AS $$
DECLARE
    batch clonesafe.feed_batches;
    next_position bigint := after_position;
BEGIN
    WHILE next_position - after_position <= max_count AND max_bytes > 0 LOOP
        SELECT * INTO batch FROM clonesafe.feed_batches
        WHERE function_name = name AND last_position >= next_position ORDER BY last_position LIMIT 1;
        EXIT WHEN NOT FOUND;
        -- Expired entries do not count toward max_count.
        IF batch.entry_count = 0 THEN
            after_position := batch.last_position;
        ELSIF batch.last_position > after_position THEN
            max_bytes := max_bytes - pg_column_size(batch.entry_texts);
        END IF;
        RETURN NEXT batch;
        next_position := batch.last_position + 1;
    END LOOP;
END $$;
