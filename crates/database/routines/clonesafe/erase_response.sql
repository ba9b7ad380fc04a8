-- Erases the responses of a request ID, including those of expired commits whose partition remains.
--
-- Outcomes: erased, absent, and incomplete_index while the backfill still needs the response.
CREATE OR REPLACE PROCEDURE clonesafe.erase_response(
    INOUT marker bigint[], name text, id text, INOUT outcome text DEFAULT 'absent'
) LANGUAGE plpgsql AS $$
DECLARE
    searched_epoch bigint := 0;
BEGIN
    IF (EXISTS (SELECT FROM clonesafe.backfill_position) OR EXISTS (SELECT FROM clonesafe.backfill_queue))
        AND EXISTS (SELECT FROM clonesafe.requests WHERE function_name = name AND request_id = id AND attempt_id = 0)
    THEN
        outcome := 'incomplete_index';
    ELSE
        UPDATE clonesafe.legacy_requests SET encrypted_response = '' WHERE function_name = name AND request_id = id;
        WHILE searched_epoch IS NOT NULL LOOP
            outcome := CASE WHEN FOUND THEN 'erased' ELSE outcome END;
            searched_epoch := (
                SELECT epoch FROM clonesafe.epoch_requests WHERE epoch > searched_epoch ORDER BY epoch LIMIT 1);
            UPDATE clonesafe.epoch_requests SET encrypted_response = ''
            WHERE epoch = searched_epoch AND function_name = name AND request_id = id;
        END LOOP;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
