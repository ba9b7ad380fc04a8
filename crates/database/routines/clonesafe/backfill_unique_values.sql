-- Stores the values of queued requests and removes those from the queue. Like a commit, it inserts
-- all values in key order before it updates any, so the two cannot deadlock.
CREATE OR REPLACE PROCEDURE clonesafe.backfill_unique_values(
    INOUT marker bigint[], commit_times timestamptz[], function_names text[], request_ids text[],
    value_hashes uuid[], value_ticks integer[]
) LANGUAGE plpgsql AS $$
DECLARE
    open_epoch bigint;
    stored record;
BEGIN
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.backfill_queue'), 0);
    LOCK clonesafe.key_epochs IN ROW SHARE MODE;
    open_epoch := max(epoch) FROM clonesafe.key_epochs;
    FOR index IN 1..cardinality(request_ids) LOOP
        DELETE FROM clonesafe.backfill_queue WHERE committed_at = commit_times[index]
            AND function_name = function_names[index] AND request_id = request_ids[index];
    END LOOP;
    FOR stored IN
        WITH value AS (SELECT * FROM unnest(value_hashes, value_ticks) AS value (hash, tick)),
        inserted AS (
            INSERT INTO clonesafe.epoch_values SELECT open_epoch, * FROM value ORDER BY hash, tick DESC
            ON CONFLICT DO NOTHING RETURNING hash)
        SELECT hash, max(tick) AS tick FROM value
        WHERE hash NOT IN (SELECT hash FROM inserted) GROUP BY hash ORDER BY hash
    LOOP
        UPDATE clonesafe.epoch_values SET retention_tick = stored.tick
        WHERE epoch = open_epoch AND hash = stored.hash AND retention_tick < stored.tick;
    END LOOP;
    CALL clonesafe.commit_with_marker(marker);
END $$;
