-- Stores new_ring, unless it is NULL, if the database has expected_ring or no ring. It returns the
-- stored ring once that is replicated, so a node never uses a key that a failover can lose. The
-- comparison is by content, because a restore makes revisions repeat.
CREATE OR REPLACE PROCEDURE clonesafe.replace_key_ring(
    INOUT marker bigint[], expected_ring bytea, new_ring bytea, INOUT stored_ring bytea DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.key_ring AS stored SELECT true, 1, new_ring WHERE new_ring IS NOT NULL
    ON CONFLICT (is_singleton) DO UPDATE
        SET revision = stored.revision + 1, encrypted_ring = excluded.encrypted_ring
        WHERE stored.encrypted_ring = expected_ring;
    SELECT encrypted_ring INTO stored_ring FROM clonesafe.key_ring;
    CALL clonesafe.commit_with_marker(marker);
END $$;
