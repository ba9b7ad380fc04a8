-- Gives the next positions to a function's committed batches. A transaction that commits later gets later
-- positions, so a reader misses none. The caller needs a replication barrier before it reports a position.
CREATE OR REPLACE PROCEDURE clonesafe.assign_feed_positions(name text) LANGUAGE plpgsql AS $$
DECLARE
    assigned_position bigint;
    row_id tid;
BEGIN
    IF NOT EXISTS (SELECT FROM clonesafe.feed_batches WHERE function_name = name AND last_position IS NULL) THEN
        RETURN;
    END IF;
    SET LOCAL synchronous_commit = off;
    PERFORM FROM clonesafe.feeds WHERE function_name = name FOR UPDATE;
    assigned_position := coalesce((
        SELECT last_position FROM clonesafe.feed_batches
        WHERE function_name = name AND last_position IS NOT NULL ORDER BY last_position DESC LIMIT 1), 0);
    FOR row_id IN
        SELECT ctid FROM clonesafe.feed_batches
        WHERE function_name = name AND last_position IS NULL ORDER BY batch_id LIMIT 5000
    LOOP
        UPDATE clonesafe.feed_batches
        SET last_position = assigned_position + entry_count, history_id = uuid_hash_extended(gen_random_uuid(), 0)
        WHERE ctid = row_id RETURNING last_position INTO STRICT assigned_position;
    END LOOP;
END $$;
