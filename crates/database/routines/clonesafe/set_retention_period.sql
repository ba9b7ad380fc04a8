CREATE OR REPLACE PROCEDURE clonesafe.set_retention_period(
    INOUT marker bigint[], new_period_s integer
) LANGUAGE plpgsql AS $$
DECLARE
    outcome text;
    previous_period_s integer;
BEGIN
    CALL clonesafe.set_retention_period_in_order(
        marker, new_period_s, true, NULL, outcome, previous_period_s);
END $$;
