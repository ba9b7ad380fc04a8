-- Stores new_ring, unless it is NULL, if the database has expected_ring or no ring. It returns the
-- stored ring once that is replicated, so a node never uses a key that a failover can lose. The
-- comparison is by content, because a restore makes revisions repeat.
CREATE PROCEDURE clonesafe.replace_key_ring(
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

-- For nodes of the first release, which offer any ring with a higher revision. After a restore, such
-- a ring can lack stored keys.
CREATE OR REPLACE PROCEDURE clonesafe.exchange_key_ring(
    INOUT marker bigint[], INOUT revision bigint, INOUT encrypted_ring bytea
) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.key_ring AS stored VALUES (true, revision, encrypted_ring)
    ON CONFLICT (is_singleton) DO UPDATE
        SET revision = excluded.revision, encrypted_ring = excluded.encrypted_ring
        WHERE stored.revision < excluded.revision;
    IF FOUND AND revision > 1 AND (SELECT restored_at_us > 0 FROM clonesafe.history) THEN
        RAISE 'this release cannot change the key ring of a restored database; upgrade this node';
    END IF;
    SELECT stored.revision, stored.encrypted_ring INTO revision, encrypted_ring
    FROM clonesafe.key_ring AS stored;
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- The IDs of the root keys that the node at this address has. NULL for a node of the first release.
ALTER TABLE clonesafe.service_addresses ADD COLUMN root_key_ids bytea[];

CREATE PROCEDURE clonesafe.announce_service_with_keys(
    INOUT marker bigint[], own_service integer, own_address text, own_version integer,
    expiry_ms bigint, own_key_ids bytea[]
) LANGUAGE plpgsql AS $$
DECLARE
    no_marker bigint[];
BEGIN
    CALL clonesafe.announce_service(no_marker, own_service, own_address, own_version, expiry_ms);
    UPDATE clonesafe.service_addresses SET root_key_ids = own_key_ids
    WHERE service = own_service AND address = own_address;
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- A publication for all tables refuses the update of a table without a key, and so every revocation.
ALTER TABLE clonesafe.credential_revision REPLICA IDENTITY FULL;
