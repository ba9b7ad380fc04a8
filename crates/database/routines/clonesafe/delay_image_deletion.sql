-- A backup copies the store after the database, so a file must outlast its row in the index.
CREATE OR REPLACE FUNCTION clonesafe.delay_image_deletion() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.delete_after := now() + interval '24 hours';
    RETURN NEW;
END $$;
