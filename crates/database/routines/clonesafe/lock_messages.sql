-- Locks the messages that a batch is about to commit. Returns the items whose message is not pending.
CREATE OR REPLACE FUNCTION clonesafe.lock_messages(
    outcomes text[], function_names text[], request_ids text[], attempt_ids bigint[]
) RETURNS integer[] LANGUAGE plpgsql AS $$
BEGIN
    RETURN ARRAY(
        SELECT index FROM (
            SELECT index FROM generate_subscripts(outcomes, 1) AS index
            WHERE outcomes[index] = 'committed' AND attempt_ids[index] >= clonesafe.get_min_message_id()
            ORDER BY function_names[index] COLLATE "C", request_ids[index] COLLATE "C" OFFSET 0
        ) AS in_lock_order
        WHERE (
            SELECT true FROM clonesafe.messages
            WHERE function_name = function_names[index] AND request_id = request_ids[index]
                AND message_id = attempt_ids[index] AND due_at IS NOT NULL
            LIMIT 1 FOR UPDATE
        ) IS NULL);
END $$;
