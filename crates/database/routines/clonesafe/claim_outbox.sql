-- Returns rows of the outbox, and hides them from other calls for 2 s. New rows come first, so those for an
-- unavailable cell delay no others. The marker is the replication barrier of the commits that staged them.
-- A suspended function's calls stay, because the cell of their request ID may not be suspended.
-- With is_restored, a request can have executed before, in the time that this cell has lost.
CREATE OR REPLACE PROCEDURE clonesafe.claim_outbox(
    INOUT marker bigint[], max_count integer, max_bytes bigint,
    INOUT outbox_ids bigint[] DEFAULT NULL, INOUT message_ids bigint[] DEFAULT NULL,
    INOUT kinds text[] DEFAULT NULL, INOUT function_names text[] DEFAULT NULL,
    INOUT request_ids text[] DEFAULT NULL, INOUT delays_s integer[] DEFAULT NULL,
    INOUT callers text[] DEFAULT NULL, INOUT encrypted_payloads bytea[] DEFAULT NULL,
    INOUT source_request_ids text[] DEFAULT NULL, INOUT source_indexes integer[] DEFAULT NULL,
    INOUT is_restored boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    now timestamptz := clock_timestamp();
BEGIN
    WITH claimed AS (
        UPDATE clonesafe.outbox SET claimed_at = now WHERE outbox_id = ANY (ARRAY(
            SELECT outbox_id FROM (
                SELECT outbox_id, sum(length) OVER (ROWS UNBOUNDED PRECEDING) AS byte_count FROM (
                    SELECT outbox_id, octet_length(encrypted_payload) AS length FROM clonesafe.outbox
                    WHERE (claimed_at BETWEEN now - interval '2 s' AND now + interval '2 s') IS NOT TRUE
                        AND kind IN ('call', 'cancellation')
                        AND (kind <> 'call' OR function_name NOT IN (TABLE clonesafe.suspended_queues))
                    ORDER BY claimed_at NULLS FIRST, outbox_id LIMIT max_count FOR UPDATE SKIP LOCKED
                ) AS unclaimed
            ) AS counted WHERE byte_count <= max_bytes))
        RETURNING *
    )
    SELECT array_agg(outbox_id), array_agg(message_id), array_agg(kind), array_agg(function_name),
        array_agg(request_id), array_agg(delay_s), array_agg(caller), array_agg(encrypted_payload),
        array_agg(source_request_id), array_agg(source_index), EXISTS (SELECT FROM clonesafe.lost_reservations)
    INTO outbox_ids, message_ids, kinds, function_names, request_ids, delays_s, callers, encrypted_payloads,
        source_request_ids, source_indexes, is_restored
    FROM claimed;
    IF outbox_ids IS NULL THEN
        marker := NULL;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
