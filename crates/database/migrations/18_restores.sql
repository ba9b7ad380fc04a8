-- A publication for all tables refuses the update of a table without a key, and so the backfill.
ALTER TABLE clonesafe.backfill_position REPLICA IDENTITY FULL;

-- Exactly one row. It tells a node whether the markers on its disk are this database's.
CREATE TABLE clonesafe.cluster_identity (
    cluster_id bigint PRIMARY KEY,
    -- The latest restore that a node's disk has told of. It may have been a trial.
    reported_restore_us bigint NOT NULL DEFAULT 0
);
INSERT INTO clonesafe.cluster_identity VALUES (1 + (random() * (1::bigint << 52))::bigint);

-- Records a loss in the database, so that services that started after it refuse the database too. It
-- also records the caller's last restore. If a clock that was behind has dated a later restore before
-- that one, the next accept_restore then outranks it.
--
-- Markers from a node's disk come with their cluster_id, and prove no loss if they are from another
-- database or from a later restore, which may be a trial. With 0, the markers are this database's.
CREATE PROCEDURE clonesafe.check_history_v2(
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
    generation bigint;
    target_host_id text;
BEGIN
    -- This restore must outrank that one, and skip_lost_counters must see that the clock is behind.
    UPDATE clonesafe.history SET restored_at_us = reported_restore_us, is_lost = true
    FROM clonesafe.cluster_identity
    WHERE reported_restore_us > greatest(restored_at_us, clonesafe.get_unix_time_us());
    generation := clonesafe.skip_lost_counters(highest_known_generation);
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

-- A backup copies the store after the database, in any order. So the file of a collected object keeps
-- its name for a day, and a tombstone replaces its content at once. Every copy then has one or the
-- other, and a restored cluster that finds the tombstone revokes the versions that had the object.
--
-- Every change of these tables holds this lock, so the table locks below cannot deadlock with one.
SELECT clonesafe.lock_image_index();
ALTER TABLE clonesafe.image_garbage
    -- The object that had this name, if another name has replaced it.
    ADD COLUMN object_id text,
    -- Set until the tombstone is written.
    ADD COLUMN erase_after timestamptz;
CREATE INDEX ON clonesafe.image_garbage (object_id) WHERE object_id IS NOT NULL;
CREATE INDEX ON clonesafe.image_garbage (erase_after) WHERE erase_after IS NOT NULL;

-- How many uploads have needed the object during its grace period, and have not pinned it.
ALTER TABLE clonesafe.image_objects ADD COLUMN upload_count integer NOT NULL DEFAULT 0;

CREATE INDEX ON clonesafe.image_objects (store_name);

-- Each is a value of history.restored_at_us.
ALTER TABLE clonesafe.image_store
    -- No other database uses the store, by the operator's word.
    ADD COLUMN claimed_restore_us bigint NOT NULL DEFAULT 0,
    -- A gateway has found every object of the active versions.
    ADD COLUMN verified_restore_us bigint NOT NULL DEFAULT 0;

-- The operator's declaration that the database from which the backup came no longer uses this store.
CREATE PROCEDURE clonesafe.claim_image_store() LANGUAGE sql AS $$
    UPDATE clonesafe.image_store SET claimed_restore_us = (SELECT restored_at_us FROM clonesafe.history);
$$;

CREATE OR REPLACE PROCEDURE clonesafe.accept_empty_image_store() LANGUAGE sql AS $$
    UPDATE clonesafe.image_store SET store_id = NULL, is_loss_accepted = true;
    CALL clonesafe.claim_image_store();
$$;

-- It fires after the collector's statement has moved the name to image_garbage.
CREATE FUNCTION clonesafe.schedule_image_erasure() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.image_garbage SET erase_after = now() WHERE store_name = OLD.store_name;
    UPDATE clonesafe.image_garbage SET erase_after = now(), object_id = NULL
    WHERE object_id = OLD.object_id;
    RETURN NULL;
END $$;
CREATE TRIGGER schedule_image_erasure AFTER DELETE ON clonesafe.image_objects
FOR EACH ROW EXECUTE FUNCTION clonesafe.schedule_image_erasure();

-- A tombstone that is written after its file's deletion would stay for good.
CREATE VIEW clonesafe.due_image_erasures AS
SELECT store_name FROM clonesafe.image_garbage
WHERE erase_after <= now() AND delete_after > now() + interval '10 minutes';

-- Confirms erased_names. The caller writes tombstones to due_names, or gets them again after 20 seconds.
CREATE PROCEDURE clonesafe.claim_image_erasures(
    INOUT marker bigint[], erased_names text[], INOUT due_names text[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_image_index();
    UPDATE clonesafe.image_garbage SET erase_after = NULL WHERE store_name = ANY (erased_names);
    due_names := ARRAY(SELECT store_name FROM clonesafe.due_image_erasures LIMIT 256);
    UPDATE clonesafe.image_garbage SET erase_after = now() + interval '20 seconds'
    WHERE store_name = ANY (due_names);
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- Precedes a revocation that a tombstone causes. The version's remaining objects can be those of later
-- versions that this database lacks, which a restore of a later backup still needs.
CREATE PROCEDURE clonesafe.delay_image_collection(INOUT marker bigint[], target_version_id bigint)
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_image_index();
    UPDATE clonesafe.image_objects SET expires_at = now() + interval '24 hours'
    WHERE object_id = ANY (ARRAY(
        SELECT object_id FROM clonesafe.image_references WHERE version_id = target_version_id));
    CALL clonesafe.commit_with_marker(marker);
END $$;

CREATE OR REPLACE FUNCTION clonesafe.renew_image_object(renewed_id text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.image_objects SET expires_at = now() + clonesafe.get_image_grace_period(),
        upload_count = CASE WHEN expires_at > now() THEN upload_count + 1 ELSE 1 END
    WHERE object_id = renewed_id;
    RETURN FOUND;
END $$;

-- Points an object at a name that has been written. A re-encryption passes the name that it read,
-- and changes nothing if the object has been replaced or collected since.
CREATE OR REPLACE FUNCTION clonesafe.record_image_object(
    new_id text, new_name text, new_key_version bigint, expected_name text
) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    old_name text := (SELECT store_name FROM clonesafe.image_objects WHERE object_id = new_id);
BEGIN
    IF old_name = new_name THEN
        RETURN true;
    END IF;
    DELETE FROM clonesafe.image_garbage WHERE store_name = new_name AND NOT is_claimed
        AND (expected_name IS NULL OR expected_name = old_name);
    IF NOT FOUND THEN
        INSERT INTO clonesafe.image_garbage VALUES (new_name, now(), true)
        ON CONFLICT (store_name) DO UPDATE SET delete_after = now(), is_claimed = true;
        RETURN false;
    END IF;
    INSERT INTO clonesafe.image_objects
    VALUES (new_id, new_name, new_key_version, now() + clonesafe.get_image_grace_period())
    ON CONFLICT (object_id) DO UPDATE
    SET store_name = new_name, key_version = new_key_version, reencrypt_after = now();
    IF expected_name IS NULL THEN
        PERFORM clonesafe.renew_image_object(new_id);
    END IF;
    INSERT INTO clonesafe.image_garbage SELECT old_name, now(), true, new_id WHERE old_name IS NOT NULL;
    RETURN true;
END $$;

-- object_ids has an object once for each upload of the version that needed it. The grace period ends
-- with the last upload, so that a revocation erases the object at once, but never under another deploy.
CREATE OR REPLACE PROCEDURE clonesafe.pin_image_objects(
    INOUT marker bigint[], pinned_id bigint, object_ids text[], INOUT is_pinned boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    pinned record;
BEGIN
    PERFORM clonesafe.lock_image_index();
    is_pinned := (SELECT count(DISTINCT id) FROM unnest(object_ids) AS id) = (
        SELECT count(*) FROM clonesafe.image_objects WHERE object_id = ANY (object_ids));
    INSERT INTO clonesafe.image_pins SELECT pinned_id WHERE is_pinned ON CONFLICT DO NOTHING;
    IF FOUND THEN
        INSERT INTO clonesafe.image_references SELECT DISTINCT pinned_id, unnest(object_ids);
        FOR pinned IN SELECT id, count(*) FROM unnest(object_ids) AS id GROUP BY id LOOP
            UPDATE clonesafe.image_objects SET upload_count = greatest(upload_count - pinned.count, 0),
                expires_at = CASE WHEN upload_count > pinned.count THEN expires_at END
            WHERE object_id = pinned.id;
        END LOOP;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- A server's default privileges can withhold this. Only functions' roles may use the schema.
GRANT EXECUTE ON ALL ROUTINES IN SCHEMA clonesafe_api TO PUBLIC;
