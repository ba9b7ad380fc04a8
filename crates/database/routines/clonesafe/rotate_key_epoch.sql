-- Closes the open epoch and opens the next. The caller must commit at once, because commits wait for it.
CREATE OR REPLACE PROCEDURE clonesafe.rotate_key_epoch(starts_partition boolean DEFAULT false)
LANGUAGE plpgsql AS $$
DECLARE
    old_epoch bigint;
    new_epoch bigint;
    index_bytes bigint;
    tick integer;
BEGIN
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.retention'), 0);
    old_epoch := max(epoch) FROM clonesafe.key_epochs;
    new_epoch := CASE WHEN starts_partition THEN (old_epoch / 1000000 + 1) * 1000000 ELSE old_epoch + 1 END;
    CALL clonesafe.create_key_partitions(new_epoch - new_epoch % 1000000);
    index_bytes := clonesafe.measure_key_indexes(new_epoch);

    -- Waits for every transaction that has read old_epoch as the open one, and for no mere reader.
    LOCK clonesafe.key_epochs IN EXCLUSIVE MODE;
    tick := clonesafe.get_retention_tick();
    UPDATE clonesafe.key_epochs SET last_tick = tick, content_id = gen_random_uuid() WHERE epoch = old_epoch;
    INSERT INTO clonesafe.key_epochs VALUES (new_epoch, tick, NULL, index_bytes);
END $$;
