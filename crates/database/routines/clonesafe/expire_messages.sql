-- Called by gateways of release 0.3.0, which do not search the outboxes before a tombstone expires.
CREATE OR REPLACE PROCEDURE clonesafe.expire_messages(max_count integer, INOUT has_more boolean DEFAULT false)
LANGUAGE plpgsql AS $$
DECLARE
    last_expired_tick integer := expired_tick FROM clonesafe.retention;
    row_count integer;
BEGIN
    DELETE FROM clonesafe.messages WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM clonesafe.messages WHERE state = 'cancelled' AND cancellation_tick <= last_expired_tick
            AND function_name NOT IN (TABLE clonesafe.suspended_queues)
        LIMIT max_count FOR UPDATE SKIP LOCKED));
    GET DIAGNOSTICS row_count := ROW_COUNT;
    has_more := row_count = max_count;
    CALL clonesafe.expire_feed_batches(max_count, has_more);
END $$;
