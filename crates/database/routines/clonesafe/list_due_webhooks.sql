-- Returns at most max_count due webhooks of the queue, so that no endpoint has over max_endpoint_count running.
-- running_ids maps endpoint names to arrays of message IDs. The endpoints with the fewest running come first.
--
-- It reads one index entry for each endpoint with pending webhooks, so its cost does not depend on their backlogs.
CREATE OR REPLACE FUNCTION clonesafe.list_due_webhooks(
    queue_name text, now timestamptz, running_ids jsonb, max_endpoint_count integer, max_count integer
) RETURNS SETOF clonesafe.messages LANGUAGE plpgsql STABLE ROWS 16 AS $$
BEGIN
    RETURN QUERY WITH RECURSIVE endpoint (key, due_at) AS (
        SELECT (queue_name || ' ') COLLATE "C", NULL::timestamptz
        UNION ALL
        SELECT next.* FROM endpoint, LATERAL (
            SELECT function_name || ' ' || split_part(request_id, ' ', 2) AS key, due_at FROM clonesafe.messages
            WHERE request_id LIKE '% %' AND due_at IS NOT NULL
                AND function_name || ' ' || split_part(request_id, ' ', 2) > endpoint.key
            ORDER BY 1, 2 LIMIT 1
        ) AS next WHERE next.key < queue_name || '!'
    )
    SELECT (due.message).* FROM endpoint,
        coalesce(running_ids -> split_part(endpoint.key, ' ', 2), '[]') AS own_ids,
        LATERAL (
            SELECT message, due_at, row_number() OVER (ORDER BY due_at ROWS UNBOUNDED PRECEDING) AS rank
            FROM clonesafe.messages AS message
            WHERE request_id LIKE '% %' AND due_at <= now AND NOT own_ids @> to_jsonb(message_id)
                AND function_name || ' ' || split_part(request_id, ' ', 2) = endpoint.key
            ORDER BY due_at LIMIT greatest(0, max_endpoint_count - jsonb_array_length(own_ids))
        ) AS due
    WHERE endpoint.due_at <= now
    ORDER BY jsonb_array_length(own_ids) + due.rank, due.due_at LIMIT max_count;
END $$;
