-- Moves rows that other cells have applied from the outbox to forwarded_messages.
CREATE OR REPLACE PROCEDURE clonesafe.retain_forwarded_messages(
    outbox_ids bigint[], message_ids bigint[], target_cells integer[], target_restores_us bigint[], target_ticks integer[]
) LANGUAGE plpgsql AS $$
BEGIN
    WITH deleted AS (
        DELETE FROM clonesafe.outbox WHERE outbox_id = ANY (outbox_ids) AND message_id = ANY (message_ids)
        RETURNING *, array_position(outbox_ids, outbox_id) AS item)
    INSERT INTO clonesafe.forwarded_messages (
        message_id, kind, function_name, request_id, caller, encrypted_payload, source_request_id, source_index,
        source_count, source_origin, is_after_restore, encrypted_source_path, encrypted_step,
        due_at, target_cell, target_restore_us, target_tick)
    SELECT message_id, kind, function_name, request_id, caller, encrypted_payload, source_request_id, source_index,
        source_count, source_origin, is_after_restore, encrypted_source_path, encrypted_step,
        clock_timestamp() + delay_s * interval '1 s',
        target_cells[item], target_restores_us[item], target_ticks[item]
    FROM deleted ON CONFLICT DO NOTHING;
END $$;
