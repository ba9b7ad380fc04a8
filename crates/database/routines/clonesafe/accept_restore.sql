-- `clonesafe restore` calls it once the end of the data is accepted. A trial does not claim the image store.
--
-- A backup lists the nodes of the cluster that it came from, which may still run and have the same
-- certificate authority. Nodes of the restored cluster announce themselves again.
CREATE OR REPLACE PROCEDURE clonesafe.accept_restore(
    is_trial boolean, highest_known_generation bigint DEFAULT 0
) LANGUAGE plpgsql AS $$
DECLARE
    clock_us bigint;
    generation bigint;
    target_host_id text;
BEGIN
    -- This restore must outrank that one, and skip_lost_counters must see that the clock is behind.
    UPDATE clonesafe.history SET restored_at_us = reported_restore_us, is_lost = true
    FROM clonesafe.cluster_identity
    WHERE reported_restore_us > greatest(restored_at_us, clonesafe.get_unix_time_us());
    COMMIT;
    SELECT now_us INTO clock_us FROM clonesafe.history, clonesafe.get_unix_time_us() AS now_us
    WHERE now_us > restored_at_us;
    CALL clonesafe.skip_lost_sequence_values(clock_us);
    generation := clonesafe.skip_lost_counters(highest_known_generation);
    COMMIT;
    PERFORM clonesafe.extend_host_certificates();
    COMMIT;
    CALL clonesafe.delay_restored_collection();
    COMMIT;
    CALL clonesafe.suspend_queues();
    DELETE FROM clonesafe.service_addresses;
    COMMIT;
    FOR target_host_id IN SELECT host_id FROM clonesafe.hosts LOOP
        PERFORM clonesafe.lock_host(target_host_id);
        PERFORM clonesafe.revoke_host(target_host_id);
        COMMIT;
    END LOOP;
    CALL clonesafe.record_cell_restore();
    UPDATE clonesafe.history SET is_lost = false, first_generation = generation,
        restored_at_us = greatest(restored_at_us + 1, clonesafe.get_unix_time_us());
    IF NOT is_trial THEN
        CALL clonesafe.claim_image_store();
    END IF;
END $$;
