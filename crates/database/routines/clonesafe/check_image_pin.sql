CREATE OR REPLACE FUNCTION clonesafe.check_image_pin() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_image_index();
    IF (SELECT is_released FROM clonesafe.image_pins WHERE version_id = NEW.version_id) THEN
        RAISE 'the image of this version has been collected; deploy it again';
    END IF;
    RETURN NULL;
END $$;
