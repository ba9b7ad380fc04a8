CREATE OR REPLACE FUNCTION clonesafe.queue_for_backfill() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.backfill_queue
    VALUES (NEW.committed_at, NEW.function_name, NEW.request_id) ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;
