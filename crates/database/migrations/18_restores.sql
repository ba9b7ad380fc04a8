-- A publication for all tables refuses the update of a table without a key, and so the backfill.
ALTER TABLE clonesafe.backfill_position REPLICA IDENTITY FULL;

-- Exactly one row. It tells a node whether the markers on its disk are this database's.
CREATE TABLE clonesafe.cluster_identity (cluster_id bigint PRIMARY KEY);
INSERT INTO clonesafe.cluster_identity VALUES (1 + (random() * (1::bigint << 52))::bigint);

-- Records a loss in the database, so that services that started after it refuse the database too. It
-- also records the caller's last restore. If a clock that was behind has dated a later restore before
-- that one, the next accept_restore then outranks it.
--
-- The markers of another cluster_id prove no loss. With 0, the markers are this database's.
CREATE PROCEDURE clonesafe.check_history_v2(
    writer_ids bigint[], sequences bigint[], INOUT restored_at_us bigint, INOUT cluster_id bigint,
    INOUT is_lost boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    known_restore_us bigint := restored_at_us;
    known_cluster_id bigint := cluster_id;
BEGIN
    SELECT stored.cluster_id INTO cluster_id FROM clonesafe.cluster_identity AS stored;
    IF known_cluster_id IN (0, cluster_id) AND EXISTS (
        SELECT FROM unnest(writer_ids, sequences) AS known (id, last_sequence)
        WHERE last_sequence > 0 AND coalesce(
            -- Reads one row, unless prune_markers has left only a later marker.
            (SELECT true FROM clonesafe.commit_markers
            WHERE writer_id = id AND ring_index = last_sequence % 256 AND sequence >= last_sequence),
            (SELECT max(sequence) >= last_sequence FROM clonesafe.commit_markers WHERE writer_id = id)
        ) IS NOT TRUE
    ) THEN
        -- A deposed primary has no standby to wait for.
        SET LOCAL synchronous_commit = local;
        UPDATE clonesafe.history SET is_lost = true, restored_at_us = known_restore_us
        WHERE (history.restored_at_us, history.is_lost) < (known_restore_us, true);
        COMMIT;
    END IF;
    SELECT history.restored_at_us, history.is_lost INTO restored_at_us, is_lost
    FROM clonesafe.history;
END $$;

-- Called by nodes of release 0.1.0, which use a connection before they compare their key ring. One that
-- has missed both a restore and a later change of the ring may hold another key under the same
-- version. It is refused until it restarts, and no other node is.
CREATE OR REPLACE PROCEDURE clonesafe.check_history(
    writer_ids bigint[], sequences bigint[], INOUT restored_at_us bigint,
    INOUT is_lost boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    known_restore_us bigint := restored_at_us;
    cluster_id bigint := 0;
BEGIN
    CALL clonesafe.check_history_v2(writer_ids, sequences, restored_at_us, cluster_id, is_lost);
    IF known_restore_us < restored_at_us AND 0 < ANY (sequences) THEN
        is_lost := is_lost OR EXISTS (SELECT FROM clonesafe.key_ring WHERE revision > restored_at_us);
    END IF;
END $$;

-- A backup lists the nodes of the cluster that it came from, which may still run and have the same
-- certificate authority. Nodes of the restored cluster announce themselves again.
CREATE OR REPLACE PROCEDURE clonesafe.accept_restore(highest_known_generation bigint DEFAULT 0)
LANGUAGE plpgsql AS $$
DECLARE
    generation bigint := clonesafe.skip_lost_counters(highest_known_generation);
    target_host_id text;
BEGIN
    COMMIT;
    PERFORM clonesafe.extend_host_certificates();
    COMMIT;
    DELETE FROM clonesafe.service_addresses;
    COMMIT;
    FOR target_host_id IN SELECT host_id FROM clonesafe.hosts LOOP
        PERFORM clonesafe.lock_host(target_host_id);
        PERFORM clonesafe.revoke_host(target_host_id);
        COMMIT;
    END LOOP;
    UPDATE clonesafe.history SET is_lost = false, first_generation = generation,
        restored_at_us = greatest(restored_at_us + 1, clonesafe.get_unix_time_us());
END $$;

-- An earlier schema's backup is accepted with its own procedure, which leaves no host a lease.
DELETE FROM clonesafe.service_addresses
WHERE (SELECT restored_at_us > 0 FROM clonesafe.history)
    AND NOT EXISTS (SELECT FROM clonesafe.hosts WHERE isfinite(expires_at));
