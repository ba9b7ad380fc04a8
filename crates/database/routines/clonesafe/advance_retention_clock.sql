-- Adds a tick if the clock still shows observed_tick. The caller has waited a second on its
-- monotonic clock since it saw that value, so no number of callers makes the clock run fast.
CREATE OR REPLACE PROCEDURE clonesafe.advance_retention_clock(
    observed_tick integer, INOUT tick integer DEFAULT NULL, INOUT is_advanced boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    -- A lost tick only delays expiry.
    SET LOCAL synchronous_commit = off;
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.retention_clock'), 0);
    tick := clonesafe.get_retention_tick();
    is_advanced := tick IS NOT DISTINCT FROM observed_tick;
    IF is_advanced THEN
        tick := setval('clonesafe.retention_clock', tick + 1);
    END IF;
    COMMIT;
END $$;
