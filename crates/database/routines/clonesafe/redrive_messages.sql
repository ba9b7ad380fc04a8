-- Makes the first max_count dead letters from first_id to last_id pending again, with new retries and a new age.
-- It skips conflicts, which would take the request ID from its owner, or commit it again after its expiry.
CREATE OR REPLACE PROCEDURE clonesafe.redrive_messages(
    INOUT marker bigint[], gateway_time timestamptz, name text, first_id text, last_id text, max_count integer,
    endpoint_name text, INOUT message_count bigint DEFAULT 0, INOUT last_redriven_id text DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    now timestamptz := clonesafe.get_confirmed_time(gateway_time);
BEGIN
    WITH redriven AS (
        UPDATE clonesafe.messages SET state = 'pending', due_at = now, first_due_at = now,
            failure_count = 0, refusal_count = 0, dead_letter_cause = NULL, revision = revision + 1
        WHERE dead_letter_cause <> 'request_id_conflict' AND encrypted_payload IS NOT NULL AND ctid = ANY (ARRAY(
            SELECT ctid FROM clonesafe.messages
            WHERE function_name = name AND state = 'dead' AND request_id BETWEEN first_id AND last_id
                AND dead_letter_cause <> 'request_id_conflict' AND conflict_id = 0
                AND (split_part(request_id, ' ', 2) <> endpoint_name) IS NOT TRUE
            ORDER BY request_id FETCH FIRST (max_count) ROWS WITH TIES))
        RETURNING request_id
    )
    SELECT count(*), max(request_id) INTO message_count, last_redriven_id FROM redriven;
    CALL clonesafe.commit_with_marker(marker);
END $$;
