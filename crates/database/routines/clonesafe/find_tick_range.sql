-- Returns the first and last tick of the requests that were committed from start_time until before end_time,
-- or NULLs. The clock can have jumped either way, so it probes the index in each tick that tick_spans does not exclude.
CREATE OR REPLACE FUNCTION clonesafe.find_tick_range(
    start_time timestamptz, end_time timestamptz, OUT first_tick integer, OUT last_tick integer
) LANGUAGE plpgsql STABLE AS $$
DECLARE
    commit_time timestamptz;
    unexpired_tick integer := expired_tick + 1 FROM clonesafe.retention;
    unsummarized_tick integer := greatest(max(span.last_tick) + 1, unexpired_tick) FROM clonesafe.tick_spans AS span;
    candidate_ticks int4multirange;
BEGIN
    candidate_ticks := coalesce(range_agg(int4range(span.first_tick, span.last_tick, '[]')), '{}')
        + multirange(int4range(unsummarized_tick, NULL))
        FROM clonesafe.tick_spans AS span WHERE max_commit_time >= start_time AND min_commit_time < end_time;
    first_tick := unexpired_tick;
    WHILE first_tick IS NOT NULL LOOP
        first_tick := lower(candidate_ticks * multirange(int4range(first_tick, NULL)));
        SELECT retention_tick, committed_at INTO first_tick, commit_time FROM clonesafe.unexpired_requests
        WHERE (retention_tick, committed_at) >= (first_tick, start_time) ORDER BY 1, 2 LIMIT 1;
        CONTINUE WHEN commit_time < start_time;
        EXIT WHEN commit_time < end_time;
        first_tick := first_tick + 1;
    END LOOP;
    last_tick := CASE WHEN first_tick IS NOT NULL THEN clonesafe.get_retention_tick() END;
    WHILE last_tick IS NOT NULL LOOP
        last_tick := upper(candidate_ticks * multirange(int4range(NULL, last_tick, '[]'))) - 1;
        SELECT retention_tick, committed_at INTO last_tick, commit_time FROM clonesafe.unexpired_requests
        WHERE (retention_tick, committed_at) < (last_tick, end_time) ORDER BY 1 DESC, 2 DESC LIMIT 1;
        CONTINUE WHEN commit_time >= end_time;
        EXIT WHEN commit_time >= start_time;
        last_tick := last_tick - 1;
    END LOOP;
END $$;
