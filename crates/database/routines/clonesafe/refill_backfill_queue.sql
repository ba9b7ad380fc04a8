-- Queues about max_rows requests from backfill_position backwards, if any remain.
CREATE OR REPLACE PROCEDURE clonesafe.refill_backfill_queue(max_rows integer) LANGUAGE plpgsql AS $$
DECLARE
    bound clonesafe.backfill_position;
BEGIN
    SELECT * INTO bound FROM clonesafe.backfill_position FOR UPDATE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    SET LOCAL synchronous_commit = off;
    WITH page AS (
        SELECT retention_tick, committed_at, function_name, request_id FROM clonesafe.unexpired_requests
        WHERE (retention_tick, committed_at) <= (bound.last_tick, bound.last_time)
        ORDER BY 1 DESC, 2 DESC FETCH FIRST max_rows ROWS WITH TIES
    ), queued AS (
        INSERT INTO clonesafe.backfill_queue
        SELECT committed_at, function_name, request_id FROM page ON CONFLICT DO NOTHING
    )
    SELECT retention_tick, committed_at - interval '1 us' INTO bound FROM page ORDER BY 1, 2 LIMIT 1;
    IF FOUND THEN
        UPDATE clonesafe.backfill_position SET last_tick = bound.last_tick, last_time = bound.last_time;
    ELSE
        DELETE FROM clonesafe.backfill_position;
    END IF;
    COMMIT;
END $$;
