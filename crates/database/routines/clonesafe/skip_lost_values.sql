-- Returns a counter's first value after a restore. If the counter is ahead of clock_value, the clock
-- says nothing about the lost values. It then moves by at least min_step, and by a random amount, so
-- that two restores of one backup differ.
CREATE OR REPLACE FUNCTION clonesafe.skip_lost_values(
    last_value bigint, clock_value bigint, is_clock_behind boolean, min_step bigint
) RETURNS bigint LANGUAGE sql VOLATILE
RETURN CASE WHEN clock_value > last_value AND NOT is_clock_behind THEN clock_value
    ELSE greatest(last_value, clock_value) + min_step + (random() * 128 * min_step)::bigint END;
