-- Makes the first max_count dead letters from first_id to last_id pending again, with new retries and a new age.
-- It skips conflicts, which would take the request ID from its owner, or commit it again after its expiry.
-- A call that repeats one from before a restore is redriven only by its own ID.
--
-- A resent call returns the first one's result, and changes nothing. Its messages can have committed or failed since.
CREATE OR REPLACE PROCEDURE clonesafe.redrive_messages(
    INOUT marker bigint[], gateway_time timestamptz, name text, first_id text, last_id text, max_count integer,
    INOUT message_count bigint DEFAULT 0, INOUT last_redriven_id text DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    now timestamptz := clonesafe.get_confirmed_time(gateway_time);
BEGIN
    INSERT INTO clonesafe.redrives VALUES (gateway_time, name, ARRAY[first_id, last_id]) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        SELECT redriven_count, max_redriven_id INTO STRICT message_count, last_redriven_id FROM clonesafe.redrives
        WHERE requested_at = gateway_time AND function_name = name AND id_range = ARRAY[first_id, last_id];
        CALL clonesafe.commit_with_marker(marker);
        RETURN;
    END IF;
    -- The redriven call can replace a lost call that the operator has cancelled, which a restore must not bring back.
    IF first_id = last_id THEN
        DELETE FROM clonesafe.forwarded_messages WHERE function_name = name AND is_adopted AND request_id = ANY ((
            SELECT lost_request_ids FROM clonesafe.messages
            WHERE function_name = name AND request_id = first_id AND conflict_id = 0 AND state = 'dead' FOR UPDATE
        )::text[]);
    END IF;
    WITH redriven AS (
        UPDATE clonesafe.messages SET state = 'pending', due_at = now, first_due_at = now,
            failure_count = 0, refusal_count = 0, dead_letter_cause = NULL, lost_request_ids = NULL, revision = revision + 1
        WHERE dead_letter_cause <> 'request_id_conflict' AND encrypted_payload IS NOT NULL AND ctid = ANY (ARRAY(
            SELECT ctid FROM clonesafe.messages
            WHERE function_name = name AND state = 'dead' AND request_id BETWEEN first_id AND last_id
                AND dead_letter_cause <> 'request_id_conflict' AND conflict_id = 0
                AND (dead_letter_cause <> 'repeated_after_restore' OR first_id = last_id)
            ORDER BY request_id FETCH FIRST (max_count) ROWS WITH TIES))
        RETURNING request_id
    )
    SELECT count(*), max(request_id) INTO message_count, last_redriven_id FROM redriven;
    UPDATE clonesafe.redrives SET redriven_count = message_count, max_redriven_id = last_redriven_id
    WHERE requested_at = gateway_time AND function_name = name AND id_range = ARRAY[first_id, last_id];
    -- get_confirmed_time refuses a copy of these.
    DELETE FROM clonesafe.redrives WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM clonesafe.redrives WHERE requested_at < now - interval '1 min' FOR UPDATE SKIP LOCKED));
    CALL clonesafe.commit_with_marker(marker);
END $$;
