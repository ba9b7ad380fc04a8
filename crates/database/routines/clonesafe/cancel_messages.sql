-- Cancels the messages with these keys. It waits for a commit that has locked one, and a later commit is rejected.
-- A later message with a key is cancelled too if that key has a row, and with includes_future in any case.
CREATE OR REPLACE PROCEDURE clonesafe.cancel_messages(
    INOUT marker bigint[], function_names text[], request_ids text[], includes_future boolean,
    INOUT is_found boolean DEFAULT false
) LANGUAGE plpgsql AS $$
DECLARE
    tick integer := clonesafe.get_retention_tick();
    name text;
    id text;
BEGIN
    FOR name, id IN
        SELECT * FROM unnest(function_names, request_ids) AS key (key_name, key_id)
        ORDER BY key_name COLLATE "C", key_id COLLATE "C"
    LOOP
        -- enqueue_messages meets only the row whose conflict_id is 0.
        IF includes_future OR EXISTS (SELECT FROM clonesafe.messages WHERE function_name = name AND request_id = id) THEN
            INSERT INTO clonesafe.messages (function_name, request_id, conflict_id, message_id, state, cancellation_tick)
            VALUES (name, id, 0, 0, 'cancelled', tick) ON CONFLICT DO NOTHING;
        END IF;
        UPDATE clonesafe.messages SET state = 'cancelled', cancellation_tick = tick, due_at = NULL,
            encrypted_payload = NULL, revision = revision + 1
        WHERE function_name = name AND request_id = id;
        is_found := is_found OR FOUND;
    END LOOP;
    CALL clonesafe.commit_with_marker(marker);
END $$;
