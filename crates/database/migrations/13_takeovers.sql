-- Grants from reserved ranges, whose takeover commits with the worker's first write.
--
-- Such deferred grants use the slots from index 2^30, which grant_slots does not write. There,
-- `sequence` is the highest generation that has reached the slot, and it outlasts a revocation.

-- Returns the first of `count` generations that only the caller may grant. A resent call gets others.
CREATE PROCEDURE clonesafe.reserve_generations(
    INOUT marker bigint[], count integer, highest_seen bigint,
    INOUT first_generation bigint DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    first_generation := clonesafe.allocate_generations(count, highest_seen);
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- Excludes revocations, which could otherwise miss a slot row that a takeover adds.
CREATE FUNCTION clonesafe.lock_hosts_for_takeovers(host_ids text[], epochs bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(hashtext('clonesafe.hosts'), lock_key) FROM (
        SELECT DISTINCT hashtext(host_id) AS lock_key
        FROM unnest(host_ids, epochs) AS takeover (host_id, epoch) WHERE epoch > 0 ORDER BY 1
    ) AS lock_keys;
END $$;

-- Gives the slot to new_generation, unless that is too late. Returns NULL if the slot holds it and is
-- locked, and otherwise 'fenced' or 'lease_expired'. The caller has called lock_hosts_for_takeovers.
CREATE FUNCTION clonesafe.take_over_slot(
    target_host_id text, target_slot_index integer, new_epoch bigint, new_generation bigint,
    new_version_id bigint
) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    is_live boolean;
    -- NULL for a revoked version. That tombstone stops a copy that has not seen the revocation.
    stored_generation bigint;
BEGIN
    SELECT expires_at > clock_timestamp(), CASE WHEN NOT EXISTS (
        SELECT FROM clonesafe.revoked_versions WHERE version_id = new_version_id
    ) THEN new_generation END INTO is_live, stored_generation
    FROM clonesafe.hosts
    WHERE host_id = target_host_id AND epoch = new_epoch AND isfinite(expires_at);
    IF NOT FOUND OR target_slot_index < 1 << 30 THEN
        RETURN 'fenced';
    ELSIF NOT is_live THEN
        RETURN 'lease_expired';
    END IF;
    LOOP
        UPDATE clonesafe.slots
        SET epoch = new_epoch, sequence = new_generation, generation = stored_generation,
            version_id = new_version_id
        WHERE host_id = target_host_id AND slot_index = target_slot_index
            AND (epoch <> new_epoch OR greatest(sequence, generation) < new_generation);
        EXIT WHEN FOUND;
        INSERT INTO clonesafe.slots VALUES (target_host_id, target_slot_index, new_epoch,
            new_generation, stored_generation, new_version_id) ON CONFLICT DO NOTHING;
        EXIT WHEN FOUND;
        -- The UPDATE did not see a row that another transaction was inserting.
        CONTINUE WHEN EXISTS (
            SELECT FROM clonesafe.slots
            WHERE host_id = target_host_id AND slot_index = target_slot_index
                AND greatest(sequence, generation) < new_generation);
        SELECT generation INTO stored_generation FROM clonesafe.slots
        WHERE host_id = target_host_id AND slot_index = target_slot_index
            AND generation = new_generation AND version_id = new_version_id FOR SHARE;
        EXIT;
    END LOOP;
    RETURN CASE WHEN stored_generation IS NULL THEN 'fenced' END;
END $$;

-- For workers whose first output is not a commit.
CREATE PROCEDURE clonesafe.take_over_slots(
    INOUT marker bigint[], host_ids text[], slot_indexes integer[], epochs bigint[],
    generations bigint[], version_ids bigint[], INOUT is_current boolean[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    item integer;
BEGIN
    PERFORM clonesafe.lock_hosts_for_takeovers(host_ids, epochs);
    is_current := array_fill(false, ARRAY[cardinality(host_ids)]);
    FOR item IN
        SELECT index FROM generate_subscripts(host_ids, 1) AS index
        ORDER BY host_ids[index] COLLATE "C", slot_indexes[index], generations[index] DESC
    LOOP
        is_current[item] := clonesafe.take_over_slot(host_ids[item], slot_indexes[item],
            epochs[item], generations[item], version_ids[item]) IS NULL;
    END LOOP;
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- A ledger node of the previous release ignores a commit's takeover, so its rejection cannot hold
-- for a copy that another node sends. Hosts treat 'deadline_exceeded' as an unknown outcome.
-- Replacing the source keeps the procedure's OID, to which prepared statements refer.
DO $$
BEGIN
    EXECUTE replace(pg_get_functiondef('clonesafe.commit_requests'::regproc), 'ELSE ''fenced''',
        'WHEN slot_indexes[index] >= 1 << 30 THEN ''deadline_exceeded'' ELSE ''fenced''');
END $$;

-- The operator's declaration that this database was restored from a backup, and that commits
-- after that backup are lost. It ends every lease and lets running services use the database again.
CREATE OR REPLACE PROCEDURE clonesafe.accept_restore(highest_known_generation bigint DEFAULT 0)
LANGUAGE plpgsql AS $$
DECLARE
    target_host_id text;
BEGIN
    -- Skips the ranges that lease nodes reserved after the backup. New epochs then exceed those, and
    -- a grant exceeds its host's epoch.
    PERFORM clonesafe.allocate_generations(600000000, highest_known_generation);
    -- Hosts cache images by version ID, so the IDs of lost deployments must not be used again.
    PERFORM setval('clonesafe.version_ids',
        greatest(nextval('clonesafe.version_ids'), clonesafe.get_unix_time_us() / 1000));
    FOR target_host_id IN SELECT host_id FROM clonesafe.hosts LOOP
        PERFORM clonesafe.lock_host(target_host_id);
        PERFORM clonesafe.revoke_host(target_host_id);
        COMMIT;
    END LOOP;
    UPDATE clonesafe.history
    SET restored_at_us = greatest(restored_at_us + 1, clonesafe.get_unix_time_us()), is_lost = false;
END $$;
