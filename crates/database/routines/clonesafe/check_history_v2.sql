-- Records a loss in the database, so that services that started after it refuse the database too. It
-- also records the caller's last restore. If a clock that was behind has dated a later restore before
-- that one, the next accept_restore then outranks it.
--
-- Markers from a node's disk come with their cluster_id, and prove no loss if they are from another
-- database or from a later restore, which may be a trial. With 0, the markers are this database's.
CREATE OR REPLACE PROCEDURE clonesafe.check_history_v2(
    writer_ids bigint[], sequences bigint[], INOUT restored_at_us bigint, INOUT cluster_id bigint,
    INOUT is_lost boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    known_restore_us bigint := restored_at_us;
    known_cluster_id bigint := cluster_id;
BEGIN
    SELECT stored.cluster_id INTO cluster_id FROM clonesafe.cluster_identity AS stored;
    IF known_cluster_id = cluster_id
        AND known_restore_us > (SELECT history.restored_at_us FROM clonesafe.history)
    THEN
        SET LOCAL synchronous_commit = local;
        UPDATE clonesafe.cluster_identity SET reported_restore_us = known_restore_us
        WHERE reported_restore_us < known_restore_us;
        COMMIT;
    ELSIF known_cluster_id IN (0, cluster_id) AND EXISTS (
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
