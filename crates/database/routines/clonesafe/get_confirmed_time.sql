-- Returns the current time, if the gateway's clock agrees. So one clock that jumps neither delivers a
-- message early nor expires it. The tolerance covers a call that is resent.
CREATE OR REPLACE FUNCTION clonesafe.get_confirmed_time(gateway_time timestamptz) RETURNS timestamptz
LANGUAGE plpgsql AS $$
DECLARE
    database_time timestamptz := clock_timestamp();
BEGIN
    IF abs(extract(epoch FROM database_time - gateway_time)) > 10 THEN
        RAISE object_not_in_prerequisite_state
            USING MESSAGE = 'the clocks of the gateway and the database differ by more than 10 s';
    END IF;
    RETURN database_time;
END $$;
