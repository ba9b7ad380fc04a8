-- Rotates the open epoch if that is due, and expires keys. A ledger node calls it after each tick.
--
-- A key is kept for at least min_period_s, the longest duration of an attempt. Until then, an
-- execution whose lookup preceded the commit can still send a commit of its own.
CREATE OR REPLACE PROCEDURE clonesafe.maintain_key_epochs(
    min_period_s integer, max_index_bytes bigint, INOUT needs_sealing boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    open_epoch clonesafe.key_epochs;
    tick integer;
    kept_s integer;
    partition_age_s integer;
    index_bytes bigint;
    starts_partition boolean;
    is_full boolean;
    last_due_tick integer;
BEGIN
    -- If these changes are lost, so is every commit that depends on them.
    SET LOCAL synchronous_commit = off;
    -- Orders this call with set_retention_period_in_order. Ticks and commits never wait for this lock.
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.retention'), 0);
    tick := clonesafe.get_retention_tick();
    kept_s := greatest(period_s, min_period_s) FROM clonesafe.retention;
    -- The extra ticks cover the rest of a request's own tick, and the time to its acknowledgement. No key
    -- of the open epoch may expire, because its primary key would still refuse the next commit.
    last_due_tick := clonesafe.resolve_expiring_messages(tick - kept_s - 10);
    SELECT * INTO open_epoch FROM clonesafe.key_epochs ORDER BY epoch DESC LIMIT 1;
    needs_sealing := min(epoch) < open_epoch.epoch FROM clonesafe.key_epochs WHERE page_count IS NULL;

    -- Each search locks every partition, and dropping a large one delays the standbys' replay.
    partition_age_s := tick - first_tick FROM clonesafe.key_epochs
        WHERE epoch >= open_epoch.epoch - open_epoch.epoch % 1000000 ORDER BY epoch LIMIT 1;
    index_bytes := clonesafe.measure_key_indexes(open_epoch.epoch);
    starts_partition := partition_age_s >= kept_s / 8
        OR partition_age_s >= kept_s / 64 AND index_bytes >= 2 ^ 32 OR index_bytes >= 2 ^ 40;
    -- A logical restore makes the indexes smaller.
    is_full := abs(index_bytes - open_epoch.initial_index_bytes) >= max_index_bytes AND NOT needs_sealing;
    IF is_full THEN
        -- Ledger nodes of release 0.2.0 have no filter, so each further epoch slows them down.
        is_full := NOT EXISTS (
            SELECT FROM pg_stat_activity
            WHERE datname = current_database() AND query ~ '^CALL clonesafe\.(commit|lookup)_requests_v2');
    END IF;
    IF starts_partition OR is_full THEN
        BEGIN
            -- New commits queue behind the rotation while it waits for a slow one.
            SET LOCAL lock_timeout = '250ms';
            CALL clonesafe.rotate_key_epoch(starts_partition);
            needs_sealing := true;
        EXCEPTION WHEN lock_not_available THEN
        END;
    END IF;

    -- An outdated cell can have a shorter period than the cluster.
    UPDATE clonesafe.retention SET expired_tick = last_due_tick
    WHERE expired_tick < last_due_tick AND NOT clonesafe.is_cell_outdated();
    IF FOUND THEN
        DELETE FROM clonesafe.key_epochs WHERE epoch < (
            SELECT epoch FROM clonesafe.key_epochs WHERE (last_tick <= last_due_tick) IS NOT TRUE
            ORDER BY epoch LIMIT 1);
        COMMIT;
        CALL clonesafe.drop_expired_partition();
    END IF;
    COMMIT;
    IF starts_partition OR is_full THEN
        CALL clonesafe.rotate_entry_table(1::bigint << 40);
        COMMIT;
    END IF;
    CALL clonesafe.summarize_tick_span();
    COMMIT;
END $$;
