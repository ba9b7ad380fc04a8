-- Adds the next row of tick_spans, if all of its ticks precede the open epoch. Those gain no request.
CREATE OR REPLACE PROCEDURE clonesafe.summarize_tick_span() LANGUAGE plpgsql AS $$
DECLARE
    tick_count CONSTANT integer := 512;
    open_tick integer := first_tick FROM clonesafe.key_epochs ORDER BY epoch DESC LIMIT 1;
    last_expired_tick integer := expired_tick FROM clonesafe.retention;
    start_tick integer := greatest(max(last_tick), last_expired_tick) + 1 FROM clonesafe.tick_spans;
BEGIN
    start_tick := retention_tick - retention_tick % tick_count FROM clonesafe.unexpired_requests
        WHERE retention_tick >= start_tick ORDER BY retention_tick LIMIT 1;
    IF start_tick + tick_count <= open_tick THEN
        -- A lost row is written again.
        SET LOCAL synchronous_commit = off;
        INSERT INTO clonesafe.tick_spans
        SELECT min(tick), max(tick),
            min((SELECT committed_at FROM clonesafe.unexpired_requests WHERE retention_tick = tick ORDER BY 1 LIMIT 1)),
            max((SELECT committed_at FROM clonesafe.unexpired_requests WHERE retention_tick = tick ORDER BY 1 DESC LIMIT 1))
        FROM generate_series(start_tick, start_tick + tick_count - 1) AS tick
        ON CONFLICT DO NOTHING;
        DELETE FROM clonesafe.tick_spans WHERE last_tick <= last_expired_tick;
    END IF;
END $$;
