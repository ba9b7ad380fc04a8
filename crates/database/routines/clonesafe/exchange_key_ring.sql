-- Stores the given ring if its revision is higher, and returns the stored one once it is
-- replicated. A node therefore never uses a key that a failover can lose.
CREATE OR REPLACE PROCEDURE clonesafe.exchange_key_ring(
    INOUT marker bigint[], INOUT revision bigint, INOUT encrypted_ring bytea
) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.key_ring AS stored VALUES (true, revision, encrypted_ring)
    ON CONFLICT (is_singleton) DO UPDATE
        SET revision = excluded.revision, encrypted_ring = excluded.encrypted_ring
        WHERE stored.revision < excluded.revision;
    SELECT stored.revision, stored.encrypted_ring INTO revision, encrypted_ring
    FROM clonesafe.key_ring AS stored;
    CALL clonesafe.commit_with_marker(marker);
END $$;
