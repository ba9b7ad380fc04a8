-- Lets the erasure of a version's responses begin at its publication, and not at the oldest request.
CREATE OR REPLACE FUNCTION clonesafe.add_erasure_position() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.erasure_positions
    VALUES (NEW.version_id, clonesafe.get_retention_tick() - 1)
    ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER add_erasure_position AFTER INSERT ON clonesafe.function_versions
FOR EACH ROW EXECUTE FUNCTION clonesafe.add_erasure_position();
