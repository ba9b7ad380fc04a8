-- Deletes feed batches that are older than the retention period, at most max_count of each feed.
-- The newest of them stays without entries, and its committed_at becomes the time of the expiry.
CREATE OR REPLACE PROCEDURE clonesafe.expire_feed_batches(max_count integer, INOUT has_more boolean DEFAULT false)
LANGUAGE plpgsql AS $$
DECLARE
    last_expired_tick integer := expired_tick FROM clonesafe.retention;
    row_count integer;
    name text;
    batch record;
    expired_position bigint;
BEGIN
    FOREACH name IN ARRAY ARRAY(SELECT function_name FROM clonesafe.feeds) LOOP
        COMMIT;
        CALL clonesafe.assign_feed_positions(name);
        COMMIT;
        row_count := 0;
        FOR batch IN
            SELECT last_position, retention_tick, entry_count FROM clonesafe.feed_batches
            WHERE function_name = name AND last_position IS NOT NULL AND entry_count > 0
            ORDER BY last_position LIMIT max_count
        LOOP
            EXIT WHEN batch.retention_tick > last_expired_tick;
            expired_position := batch.last_position;
            row_count := row_count + 1;
        END LOOP;
        CONTINUE WHEN row_count = 0;
        has_more := has_more OR row_count = max_count;
        PERFORM FROM clonesafe.feeds WHERE function_name = name FOR UPDATE;
        DELETE FROM clonesafe.feed_batches WHERE function_name = name AND last_position < expired_position;
        UPDATE clonesafe.feed_batches
        SET entry_count = 0, request_ids = '{}', entry_indexes = '{}', generations = '{}', entry_texts = '{}',
            committed_at = clock_timestamp()
        WHERE function_name = name AND last_position = expired_position;
    END LOOP;
END $$;
