-- Records attempts that did not commit. An item with a delay is retried, and one with a cause becomes a
-- dead letter. One with neither is deleted, because another invocation has committed its request ID.
CREATE OR REPLACE PROCEDURE clonesafe.settle_messages(
    INOUT marker bigint[], function_names text[], request_ids text[], message_ids bigint[],
    revisions integer[], failure_counts integer[], refusal_counts integer[], errors text[],
    delays_s double precision[], causes text[], gateway_time timestamptz
) LANGUAGE plpgsql AS $$
DECLARE
    now timestamptz := clonesafe.get_confirmed_time(gateway_time);
    item integer;
BEGIN
    FOR item IN
        SELECT index FROM generate_subscripts(request_ids, 1) AS index
        ORDER BY function_names[index] COLLATE "C", request_ids[index] COLLATE "C"
    LOOP
        IF delays_s[item] IS NULL AND causes[item] IS NULL THEN
            DELETE FROM clonesafe.messages
            WHERE function_name = function_names[item] AND request_id = request_ids[item]
                AND message_id = message_ids[item] AND revision = revisions[item];
        ELSE
            UPDATE clonesafe.messages SET revision = revision + 1,
                state = CASE WHEN causes[item] IS NULL THEN 'pending' ELSE 'dead' END,
                due_at = now + delays_s[item] * interval '1 s', dead_letter_cause = causes[item],
                failure_count = failure_counts[item], refusal_count = refusal_counts[item],
                last_error = coalesce(errors[item], last_error)
            WHERE function_name = function_names[item] AND request_id = request_ids[item]
                AND message_id = message_ids[item] AND revision = revisions[item];
        END IF;
    END LOOP;
    CALL clonesafe.commit_with_marker(marker);
END $$;
