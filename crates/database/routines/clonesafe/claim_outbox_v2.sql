-- Returns rows of the outbox, and hides them from other calls for 2 s. New rows come first, so those for an
-- unavailable cell delay no others. The marker is the replication barrier of the commits that staged them.
-- A suspended function's calls stay, because the cell of their request ID may not be suspended.
-- A row with is_after_restore can repeat a call of an execution that a restore has lost. With compares_calls, it is
-- returned although it is_suspended, until it has been compared.
CREATE OR REPLACE PROCEDURE clonesafe.claim_outbox_v2(
    INOUT marker bigint[], max_count integer, max_bytes bigint, compares_calls boolean,
    INOUT outbox_ids bigint[] DEFAULT NULL, INOUT message_ids bigint[] DEFAULT NULL,
    INOUT kinds text[] DEFAULT NULL, INOUT function_names text[] DEFAULT NULL,
    INOUT request_ids text[] DEFAULT NULL, INOUT delays_s integer[] DEFAULT NULL,
    INOUT callers text[] DEFAULT NULL, INOUT encrypted_payloads bytea[] DEFAULT NULL,
    INOUT source_request_ids text[] DEFAULT NULL, INOUT source_indexes integer[] DEFAULT NULL,
    INOUT source_counts integer[] DEFAULT NULL, INOUT source_origins text[] DEFAULT NULL,
    INOUT is_after_restore boolean[] DEFAULT NULL, INOUT is_suspended boolean[] DEFAULT NULL,
    INOUT encrypted_source_paths bytea[] DEFAULT NULL, INOUT encrypted_steps bytea[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    now timestamptz := clock_timestamp();
    is_restored boolean := EXISTS (SELECT FROM clonesafe.lost_reservations);
BEGIN
    WITH claimed AS (
        UPDATE clonesafe.outbox SET claimed_at = now WHERE outbox_id = ANY (ARRAY(
            SELECT outbox_id FROM (
                SELECT outbox_id, sum(length) OVER (ROWS UNBOUNDED PRECEDING) AS byte_count FROM (
                    SELECT outbox_id, octet_length(encrypted_payload) AS length FROM clonesafe.outbox
                    WHERE (claimed_at BETWEEN now - interval '2 s' AND now + interval '2 s') IS NOT TRUE
                        AND kind IN ('call', 'cancellation')
                        AND (kind <> 'call' OR function_name NOT IN (TABLE clonesafe.suspended_queues)
                            OR compares_calls AND is_compared IS NULL AND (is_restored OR outbox.is_after_restore))
                    ORDER BY claimed_at NULLS FIRST, outbox_id LIMIT max_count FOR UPDATE SKIP LOCKED
                ) AS unclaimed
            ) AS counted WHERE byte_count <= max_bytes))
        RETURNING *
    )
    SELECT array_agg(outbox_id), array_agg(message_id), array_agg(kind), array_agg(function_name),
        array_agg(request_id), array_agg(delay_s), array_agg(caller), array_agg(encrypted_payload),
        array_agg(source_request_id), array_agg(source_index), array_agg(source_count), array_agg(source_origin),
        array_agg(is_restored OR claimed.is_after_restore IS TRUE),
        array_agg(kind = 'call' AND function_name IN (TABLE clonesafe.suspended_queues)),
        array_agg(encrypted_source_path), array_agg(encrypted_step)
    INTO outbox_ids, message_ids, kinds, function_names, request_ids, delays_s, callers, encrypted_payloads,
        source_request_ids, source_indexes, source_counts, source_origins, is_after_restore, is_suspended,
        encrypted_source_paths, encrypted_steps
    FROM claimed;
    IF outbox_ids IS NULL THEN
        marker := NULL;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
