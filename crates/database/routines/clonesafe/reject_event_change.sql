CREATE OR REPLACE FUNCTION clonesafe.reject_event_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'clonesafe.events is append-only';
END $$;
