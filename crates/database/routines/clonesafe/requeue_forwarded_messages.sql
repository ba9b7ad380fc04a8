-- Takes rows that were forwarded before their target's restore at restore_us. Each that is not received there
-- returns to the outbox, with the rest of its delay.
CREATE OR REPLACE PROCEDURE clonesafe.requeue_forwarded_messages(
    INOUT marker bigint[], function_names text[], request_ids text[], message_ids bigint[],
    is_received boolean[], restore_us bigint
) LANGUAGE plpgsql AS $$
DECLARE
    now timestamptz := clock_timestamp();
BEGIN
    -- Every gateway takes the same rows.
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.forwarded_messages'), 0);
    FOR index IN 1..cardinality(request_ids) LOOP
        IF is_received[index] THEN
            UPDATE clonesafe.forwarded_messages SET target_restore_us = restore_us
            WHERE function_name = function_names[index] AND request_id = request_ids[index]
                AND message_id = message_ids[index] AND target_restore_us < restore_us;
            CONTINUE;
        END IF;
        WITH deleted AS (
            DELETE FROM clonesafe.forwarded_messages
            WHERE function_name = function_names[index] AND request_id = request_ids[index]
                AND message_id = message_ids[index] AND target_restore_us < restore_us
            RETURNING *)
        INSERT INTO clonesafe.outbox (
            message_id, kind, function_name, request_id, caller, encrypted_payload, source_request_id, source_index,
            source_count, source_origin, is_after_restore, encrypted_source_path, encrypted_step, staged_at, delay_s)
        SELECT message_id, kind, function_name, request_id, caller, encrypted_payload, source_request_id, source_index,
            source_count, source_origin, is_after_restore, encrypted_source_path, encrypted_step,
            now, greatest(0, ceil(date_part('epoch', due_at - now)))
        FROM deleted;
    END LOOP;
    CALL clonesafe.commit_with_marker(marker);
END $$;
