-- Keeps only each writer's highest marker, the one that check_history needs.
CREATE OR REPLACE PROCEDURE clonesafe.prune_markers(INOUT marker bigint[]) LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM clonesafe.commit_markers WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM clonesafe.commit_markers AS older
        WHERE EXISTS (
            SELECT FROM clonesafe.commit_markers AS newer
            WHERE newer.writer_id = older.writer_id AND newer.sequence > older.sequence)
        FOR UPDATE SKIP LOCKED));
    CALL clonesafe.commit_with_marker(marker);
END $$;
