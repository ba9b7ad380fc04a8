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

-- A node of the first release stores its own ring if that has the higher revision, and otherwise
-- loads the stored one. So each new ring's revision is the time: a rotation after a restore then
-- outranks every ring of the abandoned history.
CREATE FUNCTION clonesafe.stamp_key_ring() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.revision := greatest(NEW.revision, clonesafe.get_unix_time_us());
    RETURN NEW;
END $$;
CREATE TRIGGER stamp_key_ring BEFORE UPDATE ON clonesafe.key_ring
FOR EACH ROW WHEN (NEW.revision = OLD.revision + 1) EXECUTE FUNCTION clonesafe.stamp_key_ring();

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

-- Exactly one row. The cluster's store has a file that is named after store_id.
CREATE TABLE clonesafe.image_store (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    store_id text,
    -- The next gateway's store is accepted although it lacks the indexed objects.
    is_loss_accepted boolean NOT NULL DEFAULT false
);
INSERT INTO clonesafe.image_store DEFAULT VALUES;

-- Returns the ID that the first caller has passed.
CREATE PROCEDURE clonesafe.register_image_store(INOUT marker bigint[], INOUT new_id text)
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.image_store SET store_id = coalesce(store_id, new_id), is_loss_accepted = false
    RETURNING store_id INTO new_id;
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- The operator's declaration that the gateways have a new, empty store.
CREATE PROCEDURE clonesafe.accept_empty_image_store() LANGUAGE sql AS $$
    UPDATE clonesafe.image_store SET store_id = NULL, is_loss_accepted = true;
$$;

-- A backup copies the store after the database, so a file must outlast its row in the index.
CREATE FUNCTION clonesafe.delay_image_deletion() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.delete_after := now() + interval '24 hours';
    RETURN NEW;
END $$;
CREATE TRIGGER delay_image_deletion BEFORE INSERT ON clonesafe.image_garbage
FOR EACH ROW WHEN (NEW.is_claimed) EXECUTE FUNCTION clonesafe.delay_image_deletion();

-- Unlike its first version, it leaves each object's grace period, which may be another deploy's.
CREATE OR REPLACE PROCEDURE clonesafe.pin_image_objects(
    INOUT marker bigint[], pinned_id bigint, object_ids text[], INOUT is_pinned boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_image_index();
    is_pinned := cardinality(object_ids) = (
        SELECT count(*) FROM clonesafe.image_objects WHERE object_id = ANY (object_ids));
    INSERT INTO clonesafe.image_pins SELECT pinned_id WHERE is_pinned ON CONFLICT DO NOTHING;
    IF FOUND THEN
        INSERT INTO clonesafe.image_references SELECT pinned_id, unnest(object_ids);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- The tickets of the last day's commands.
CREATE TABLE clonesafe.tickets (
    ticket bigint PRIMARY KEY,
    function_name text NOT NULL,
    started_at timestamptz NOT NULL,
    -- Identifies the deployment that has used the ticket as its version ID.
    claim_id bigint
);
CREATE INDEX ON clonesafe.tickets (started_at);

-- new_ticket is NULL if the command waited for over a second at its gateway, and another command for
-- the function started meanwhile. The late ticket would undo that command.
CREATE PROCEDURE clonesafe.reserve_ticket(
    INOUT marker bigint[], name text, age_ms bigint, INOUT new_ticket bigint DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz := now() - age_ms * interval '1 ms';
BEGIN
    PERFORM clonesafe.lock_catalog();
    DELETE FROM clonesafe.tickets WHERE started_at < now() - interval '24 hours';
    IF age_ms <= 1000 OR NOT EXISTS (
        SELECT FROM clonesafe.tickets
        WHERE function_name = name AND started_at > start_time AND started_at <= clock_timestamp()
    ) THEN
        INSERT INTO clonesafe.tickets VALUES (nextval('clonesafe.version_ids'), name, start_time)
        RETURNING ticket INTO new_ticket;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;

CREATE PROCEDURE clonesafe.claim_ticket(
    INOUT marker bigint[], claimed_ticket bigint, name text, new_claim_id bigint,
    INOUT is_claimed boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.tickets SET claim_id = new_claim_id
    WHERE ticket = claimed_ticket AND function_name = name
        AND coalesce(claim_id, new_claim_id) = new_claim_id;
    is_claimed := FOUND;
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- A build that moves to another host gets a version ID above its ticket, and publish_version would
-- take that for a deployment that started after a deletion.
CREATE PROCEDURE clonesafe.publish_version_with_ticket(
    INOUT marker bigint[], ticket bigint, new_version_id bigint, name text, new_image_id text,
    encoded bytea, INOUT number integer DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    no_marker bigint[];
BEGIN
    PERFORM clonesafe.lock_catalog();
    IF NOT EXISTS (
        SELECT FROM clonesafe.functions WHERE function_name = name AND delete_ticket > ticket
    ) THEN
        CALL clonesafe.publish_version(no_marker, new_version_id, name, new_image_id, encoded, number);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
