-- Returns up to max_rows requests that have entries in the time range which no stored commit wrote, and
-- which are too recent for their commit to have expired.
CREATE OR REPLACE FUNCTION clonesafe.find_orphan_entries(
    max_rows integer, start_time timestamptz DEFAULT '-infinity', end_time timestamptz DEFAULT 'infinity'
) RETURNS TABLE (function_name text, request_id text, total_count bigint)
LANGUAGE plpgsql STABLE SET enable_seqscan = on SET enable_nestloop = off
SET plan_cache_mode = force_custom_plan AS $$
DECLARE
    ticks record := clonesafe.find_tick_range(start_time, end_time);
BEGIN
    RETURN QUERY
        SELECT entry.function_name, entry.request_id, count(*) OVER ()
        FROM clonesafe.ledger_entries AS entry
        WHERE committed_at >= start_time AND committed_at < end_time
            AND retention_tick > (SELECT expired_tick FROM clonesafe.retention) AND NOT EXISTS (
                SELECT FROM clonesafe.unexpired_requests AS request
                WHERE retention_tick BETWEEN ticks.first_tick AND ticks.last_tick
                    AND (request.function_name, request.request_id, request.committed_at)
                        = (entry.function_name, entry.request_id, entry.committed_at))
        GROUP BY 1, 2 LIMIT max_rows;
END $$;
