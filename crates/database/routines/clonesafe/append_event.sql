-- The lock makes IDs gapless and in commit order, so an export that continues after an ID misses
-- no event.
CREATE OR REPLACE PROCEDURE clonesafe.append_event(
    INOUT marker bigint[], new_call_id bigint, new_event text, INOUT new_id bigint DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.events'), 0);
    INSERT INTO clonesafe.events (event_id, call_id, event)
    SELECT coalesce(max(event_id), 0) + 1, new_call_id, new_event::json FROM clonesafe.events
    ON CONFLICT (call_id) DO NOTHING;
    SELECT event_id INTO new_id FROM clonesafe.events WHERE call_id = new_call_id;
    CALL clonesafe.commit_with_marker(marker);
END $$;
