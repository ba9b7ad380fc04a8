-- Refuses a new function from a gateway that started before the cells were formed.
CREATE OR REPLACE FUNCTION clonesafe.check_placement() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM clonesafe.placements WHERE function_name = NEW.function_name) THEN
        RAISE 'the cluster has several cells; restart the gateway with the database URL of each';
    END IF;
    RETURN NULL;
END $$;
