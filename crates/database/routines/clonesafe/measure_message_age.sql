-- Returns the seconds from first_due_at to end_time that are outside held_periods, which can be NULL.
CREATE OR REPLACE FUNCTION clonesafe.measure_message_age(
    first_due_at timestamptz, end_time timestamptz, held_periods tstzmultirange
) RETURNS double precision LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    IF held_periods IS NULL OR first_due_at > end_time THEN
        RETURN date_part('epoch', end_time - first_due_at);
    END IF;
    RETURN (
        SELECT coalesce(sum(date_part('epoch', upper(period) - lower(period))), 0)
        FROM unnest(tstzmultirange(tstzrange(first_due_at, end_time)) - held_periods) AS period);
END $$;
