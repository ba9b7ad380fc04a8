-- Another invocation can commit the request ID of a stored message, which can outlive that ID and would then
-- commit it again. So before any key of an epoch expires, this ends each message that has one of its IDs.
--
-- Returns the last tick that may expire. Every epoch that began by expired_tick has been searched.
CREATE OR REPLACE FUNCTION clonesafe.resolve_expiring_messages(due_tick integer) RETURNS integer
LANGUAGE plpgsql AS $$
DECLARE
    last_expired_tick integer := expired_tick FROM clonesafe.retention;
    end_time timestamptz := clock_timestamp() + interval '200 ms';
    searched_tick integer;
    due_epoch clonesafe.key_epochs;
    name text;
    request record;
BEGIN
    FOR due_epoch IN SELECT * FROM clonesafe.key_epochs WHERE first_tick > last_expired_tick ORDER BY epoch LOOP
        EXIT WHEN due_epoch.last_tick IS NULL OR due_epoch.first_tick > due_tick
            OR due_epoch.first_tick > searched_tick AND clock_timestamp() > end_time;
        name := '';
        LOOP
            name := min(function_name) FROM clonesafe.messages WHERE function_name > name;
            EXIT WHEN name IS NULL;
            FOR request IN
                SELECT request_id, fingerprint, canonical_fingerprint, caller FROM clonesafe.epoch_requests
                WHERE epoch = due_epoch.epoch AND function_name = name AND request_id = ANY (ARRAY(
                    SELECT request_id FROM clonesafe.epoch_requests AS key
                    WHERE epoch = due_epoch.epoch AND function_name = name AND (
                        SELECT true FROM clonesafe.messages
                        WHERE function_name = name AND request_id = key.request_id AND conflict_id = 0)))
            LOOP
                DELETE FROM clonesafe.messages
                WHERE function_name = name AND request_id = request.request_id AND conflict_id = 0
                    AND state <> 'cancelled' AND (nullif(caller, '') <> request.caller) IS NOT TRUE
                    AND (fingerprint = request.fingerprint
                        OR nullif(canonical_fingerprint, '') = request.canonical_fingerprint);
                UPDATE clonesafe.messages
                SET state = 'dead', dead_letter_cause = 'request_id_conflict', due_at = NULL, revision = revision + 1
                WHERE function_name = name AND request_id = request.request_id AND conflict_id = 0
                    AND state <> 'cancelled';
            END LOOP;
        END LOOP;
        searched_tick := due_epoch.first_tick;
    END LOOP;
    RETURN least(due_tick, due_epoch.first_tick - 1, CASE WHEN NOT FOUND THEN last_expired_tick END);
END $$;
