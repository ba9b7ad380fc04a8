-- Stores lost_ids in the dead letter of a repeated call, or in a tombstone that preceded it. is_cancelled is NULL if
-- the request ID has another owner. If it is true, apply_cancellations has not returned lost_ids.
CREATE OR REPLACE PROCEDURE clonesafe.link_lost_calls(
    INOUT marker bigint[], name text, id text, own_id bigint, lost_ids text[], INOUT is_cancelled boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.messages SET lost_request_ids = lost_ids
    WHERE function_name = name AND request_id = id AND conflict_id = 0
        AND (message_id = 0 OR message_id = own_id AND dead_letter_cause = 'repeated_after_restore')
    RETURNING has_staged_cancellation IS TRUE INTO is_cancelled;
    CALL clonesafe.commit_with_marker(marker);
END $$;
