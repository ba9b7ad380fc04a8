-- Deletes the oldest expired requests: at most max_rows, and none after the first max_bytes.
--
-- A request is kept for at least min_period_s, the longest duration of an attempt. Until then, an
-- execution whose lookup preceded the commit can still send a commit of its own.
CREATE OR REPLACE PROCEDURE clonesafe.expire_requests_v2(
    INOUT marker bigint[], max_rows integer, max_bytes bigint, min_period_s integer,
    INOUT deleted_count integer DEFAULT 0
) LANGUAGE plpgsql AS $$
DECLARE
    state clonesafe.retention;
    last_due_tick integer;
    row_ids tid[];
    highest_tick integer;
BEGIN
    -- Orders this call with set_retention_period_in_order. Ticks and commits never wait for this lock.
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.retention'), 0);
    SELECT * INTO state FROM clonesafe.retention;
    -- The extra ticks cover the rest of a request's own tick, and the time to its acknowledgement.
    last_due_tick := clonesafe.get_retention_tick() - greatest(state.period_s, min_period_s) - 10;
    SELECT array_agg(ctid), max(retention_tick) INTO row_ids, highest_tick
    FROM (
        SELECT *, sum(byte_count) OVER (ROWS UNBOUNDED PRECEDING) - byte_count AS preceding_bytes
        FROM (
            SELECT ctid, retention_tick, octet_length(encrypted_response) AS byte_count
            FROM clonesafe.requests
            -- The lower bound skips the index entries that wait for vacuum.
            WHERE retention_tick >= state.expired_tick AND retention_tick <= last_due_tick
            ORDER BY retention_tick, committed_at LIMIT max_rows
        ) AS candidates
    ) AS measured WHERE preceding_bytes < max_bytes;
    IF row_ids IS NULL THEN
        marker := NULL;
        COMMIT;
        RETURN;
    END IF;
    DELETE FROM clonesafe.requests WHERE ctid = ANY (row_ids);
    GET DIAGNOSTICS deleted_count = ROW_COUNT;
    UPDATE clonesafe.retention SET expired_tick = highest_tick WHERE expired_tick < highest_tick;
    CALL clonesafe.commit_with_marker(marker);
END $$;
