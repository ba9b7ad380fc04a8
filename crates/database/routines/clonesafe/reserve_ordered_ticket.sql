-- The tickets for one name ascend with their commands' start times. If a later command already has
-- its ticket, new_ticket is a spare one below it. It is NULL if there is none, or if the command
-- started more than a second ago. A start time in the future is from before a step of the clock.
CREATE OR REPLACE PROCEDURE clonesafe.reserve_ordered_ticket(
    INOUT marker bigint[], name text, start_time_us bigint, spare_count integer,
    INOUT new_ticket bigint DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz := timestamptz 'epoch' + start_time_us * interval '1 microsecond';
    next_ticket bigint;
    spares bigint[];
BEGIN
    PERFORM clonesafe.lock_catalog();
    DELETE FROM clonesafe.tickets WHERE started_at < now() - interval '24 hours';
    SELECT min(ticket) INTO next_ticket FROM clonesafe.tickets
    WHERE function_name = name AND started_at > start_time AND started_at <= clock_timestamp();
    IF next_ticket IS NULL THEN
        spares := ARRAY(SELECT nextval('clonesafe.version_ids') FROM generate_series(1, spare_count));
        new_ticket := nextval('clonesafe.version_ids');
    ELSIF start_time >= now() - interval '1 second' THEN
        -- The median leaves spare tickets on both sides.
        SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY spare) INTO new_ticket
        FROM clonesafe.tickets, unnest(spare_tickets) AS spare
        WHERE function_name = name AND started_at > start_time AND spare < next_ticket AND spare > (
            SELECT coalesce(max(ticket), 0) FROM clonesafe.tickets
            WHERE function_name = name AND ticket < next_ticket);
    END IF;
    INSERT INTO clonesafe.tickets (ticket, function_name, started_at, spare_tickets)
    SELECT new_ticket, name, start_time, spares WHERE new_ticket IS NOT NULL;
    CALL clonesafe.commit_with_marker(marker);
END $$;
