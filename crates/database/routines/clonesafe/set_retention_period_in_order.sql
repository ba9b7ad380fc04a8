-- Outcomes: applied, superseded, shorter. previous_period_s is the period that was in force.
CREATE OR REPLACE PROCEDURE clonesafe.set_retention_period_in_order(
    INOUT marker bigint[], new_period_s integer, may_shorten boolean, start_time_us bigint,
    INOUT outcome text DEFAULT NULL, INOUT previous_period_s integer DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz := timestamptz 'epoch' + start_time_us * interval '1 microsecond';
BEGIN
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.retention'), 0);
    SELECT period_s INTO previous_period_s FROM clonesafe.retention;
    outcome := CASE
        WHEN new_period_s = previous_period_s THEN 'applied'
        WHEN clonesafe.is_command_overtaken('retention', start_time) THEN 'superseded'
        WHEN new_period_s < previous_period_s AND NOT may_shorten THEN 'shorter'
        ELSE 'applied' END;
    IF outcome = 'applied' THEN
        UPDATE clonesafe.retention SET period_s = new_period_s;
        PERFORM clonesafe.record_command('retention', start_time);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
