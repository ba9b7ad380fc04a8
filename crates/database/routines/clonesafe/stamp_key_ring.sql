-- A node of the first release stores its own ring if that has the higher revision, and otherwise
-- loads the stored one. So each new ring's revision is the time: a rotation after a restore then
-- outranks every ring of the abandoned history.
CREATE OR REPLACE FUNCTION clonesafe.stamp_key_ring() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.revision := greatest(NEW.revision, clonesafe.get_unix_time_us());
    RETURN NEW;
END $$;
