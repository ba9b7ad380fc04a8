-- Precedes a write to the store, so that the collector finds the name if the writer dies.
CREATE OR REPLACE FUNCTION clonesafe.reserve_store_name(new_id text, new_name text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    -- A delayed copy of this call must not mark the name of a recorded object.
    INSERT INTO clonesafe.image_garbage SELECT new_name, now() + interval '10 minutes'
    WHERE NOT EXISTS (
        SELECT FROM clonesafe.image_objects WHERE object_id = new_id AND store_name = new_name)
    ON CONFLICT DO NOTHING;
    RETURN true;
END $$;
