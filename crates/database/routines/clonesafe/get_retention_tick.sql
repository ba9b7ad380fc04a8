CREATE OR REPLACE FUNCTION clonesafe.get_retention_tick() RETURNS integer LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT last_value FROM clonesafe.retention_clock);
END $$;
