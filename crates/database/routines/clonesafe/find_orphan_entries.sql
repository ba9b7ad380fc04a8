-- Returns up to max_rows requests that have entries which no stored commit wrote, and which are
-- too recent for their commit to have expired.
CREATE OR REPLACE FUNCTION clonesafe.find_orphan_entries(max_rows integer)
RETURNS TABLE (function_name text, request_id text, total_count bigint)
LANGUAGE sql STABLE SET enable_seqscan = on SET enable_nestloop = off AS $$
    SELECT function_name, request_id, count(*) OVER ()
    FROM clonesafe.ledger_entries AS entry
    WHERE retention_tick > (SELECT expired_tick FROM clonesafe.retention) AND NOT EXISTS (
        SELECT FROM clonesafe.unexpired_requests AS request
        WHERE (request.function_name, request.request_id, request.committed_at)
            = (entry.function_name, entry.request_id, entry.committed_at))
    GROUP BY 1, 2 LIMIT max_rows;
$$;
