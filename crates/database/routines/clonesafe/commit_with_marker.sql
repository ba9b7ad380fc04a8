-- The marker is also the replication barrier. A transaction that writes nothing does not wait for
-- standbys, and could report a row that a failover then loses.
--
-- Without a marker, the call is part of a function's transaction, whose commit a lookup confirms.
CREATE OR REPLACE PROCEDURE clonesafe.commit_with_marker(marker bigint[]) LANGUAGE plpgsql AS $$
BEGIN
    IF marker IS NULL THEN
        RETURN;
    END IF;
    INSERT INTO clonesafe.commit_markers AS stored VALUES (marker[1], marker[2] % 256, marker[2])
    ON CONFLICT (writer_id, ring_index)
        DO UPDATE SET sequence = greatest(stored.sequence, excluded.sequence);
    COMMIT;
END $$;
