-- Deletes the expired tombstones with these keys. One with is_retained, whose call can still be in an outbox,
-- expires again after a minute.
CREATE OR REPLACE PROCEDURE clonesafe.expire_tombstones(
    function_names text[], request_ids text[], is_retained boolean[]
) LANGUAGE plpgsql AS $$
DECLARE
    last_expired_tick integer := expired_tick FROM clonesafe.retention;
    row_ids tid[];
BEGIN
    FOR index IN 1..cardinality(request_ids) LOOP
        row_ids := ARRAY(
            SELECT ctid FROM clonesafe.messages
            WHERE function_name = function_names[index] AND request_id = request_ids[index]
                AND cancellation_tick <= last_expired_tick
            FOR UPDATE SKIP LOCKED);
        IF is_retained[index] THEN
            UPDATE clonesafe.messages SET cancellation_tick = last_expired_tick + 60 WHERE ctid = ANY (row_ids);
        ELSE
            DELETE FROM clonesafe.messages WHERE ctid = ANY (row_ids);
        END IF;
    END LOOP;
END $$;
