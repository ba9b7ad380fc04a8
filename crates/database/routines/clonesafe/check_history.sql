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
