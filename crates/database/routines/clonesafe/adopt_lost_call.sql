-- Stores the forwarded row of a lost execution's call, which its source has lost, beside the dead letter that repeats it.
-- If a restore of the call's cell loses its receipt, the row returns to the outbox like any other.
CREATE OR REPLACE PROCEDURE clonesafe.adopt_lost_call(
    INOUT marker bigint[], name text, id text, own_id bigint,
    lost_request_id text, lost_message_id bigint, lost_cell integer, lost_restore_us bigint, lost_tick integer,
    payload bytea, source_id text, own_index integer, own_count integer, own_origin text, source_path bytea, step bytea
) LANGUAGE plpgsql AS $$
BEGIN
    -- The row lock orders this with apply_cancellations, which deletes the adopted row.
    INSERT INTO clonesafe.forwarded_messages (
        is_adopted, is_after_restore, kind, function_name, request_id, message_id, caller, encrypted_payload, due_at,
        target_cell, target_restore_us, target_tick,
        source_request_id, source_index, source_count, source_origin, encrypted_source_path, encrypted_step)
    SELECT true, true, 'call', name, lost_request_id, lost_message_id, caller, payload, first_due_at,
        lost_cell, lost_restore_us, lost_tick, source_id, own_index, own_count, own_origin, source_path, step
    FROM clonesafe.messages
    WHERE function_name = name AND request_id = id AND conflict_id = 0 AND message_id = own_id
        AND lost_request_id = ANY (lost_request_ids) AND has_staged_cancellation IS NOT TRUE
    FOR UPDATE ON CONFLICT DO NOTHING;
    CALL clonesafe.commit_with_marker(marker);
END $$;
