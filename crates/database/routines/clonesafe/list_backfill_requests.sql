-- Returns queued requests up to until_time: at most max_rows, and none after the first max_bytes.
-- Only the queue's columns are set for one that no longer exists.
CREATE OR REPLACE FUNCTION clonesafe.list_backfill_requests(
    until_time timestamptz, max_rows integer, max_bytes bigint
) RETURNS TABLE (
    committed_at timestamptz, function_name text, request_id text, version_id bigint,
    retention_tick integer, encrypted_response bytea
) LANGUAGE sql STABLE AS $$
    SELECT committed_at, function_name, request_id, version_id, retention_tick, encrypted_response
    FROM (
        SELECT *, sum(octet_length(encrypted_response)) OVER (
            ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS preceding_bytes
        FROM (
            SELECT * FROM clonesafe.backfill_queue WHERE committed_at <= until_time
            ORDER BY 1 DESC LIMIT max_rows
        ) AS queued
        LEFT JOIN LATERAL (
            SELECT version_id, retention_tick, encrypted_response FROM clonesafe.requests
            WHERE function_name = queued.function_name AND request_id = queued.request_id OFFSET 0
        ) AS request ON true
    ) AS measured WHERE coalesce(preceding_bytes, 0) < max_bytes;
$$;
