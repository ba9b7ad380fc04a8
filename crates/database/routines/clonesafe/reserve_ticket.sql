-- new_ticket is NULL if the command waited for over a second at its gateway, and another command for
-- the function started meanwhile. The late ticket would undo that command.
CREATE OR REPLACE PROCEDURE clonesafe.reserve_ticket(
    INOUT marker bigint[], name text, age_ms bigint, INOUT new_ticket bigint DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz := now() - age_ms * interval '1 ms';
BEGIN
    PERFORM clonesafe.lock_catalog();
    DELETE FROM clonesafe.tickets WHERE started_at < now() - interval '24 hours';
    IF age_ms <= 1000 OR NOT EXISTS (
        SELECT FROM clonesafe.tickets
        WHERE function_name = name AND started_at > start_time AND started_at <= clock_timestamp()
    ) THEN
        INSERT INTO clonesafe.tickets VALUES (nextval('clonesafe.version_ids'), name, start_time)
        RETURNING ticket INTO new_ticket;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
