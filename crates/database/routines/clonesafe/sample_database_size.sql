-- Adds a row to size_samples if the last one is an hour old, and keeps those of a day.
CREATE OR REPLACE PROCEDURE clonesafe.sample_database_size(tick integer) LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM clonesafe.size_samples WHERE sample_tick > tick - 3600) THEN
        SET LOCAL synchronous_commit = off;
        INSERT INTO clonesafe.size_samples VALUES (tick, clonesafe.measure_other_bytes()) ON CONFLICT DO NOTHING;
        DELETE FROM clonesafe.size_samples WHERE sample_tick < tick - 86400;
    END IF;
END $$;
