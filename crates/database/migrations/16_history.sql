-- A backup cannot tell how far its counters got afterwards. So a restore moves each counter to a
-- value of the clock, on a scale that grows faster than the counter can.
ALTER TABLE clonesafe.history
    -- The first values after the last restore.
    ADD COLUMN first_generation bigint NOT NULL DEFAULT 0,
    ADD COLUMN first_version_id bigint NOT NULL DEFAULT 0,
    ADD COLUMN first_version_number integer NOT NULL DEFAULT 1;

-- Returns a counter's first value after a restore. If the counter is ahead of clock_value, the clock
-- says nothing about the lost values. It then moves by at least min_step, and by a random amount, so
-- that two restores of one backup differ.
CREATE FUNCTION clonesafe.skip_lost_values(
    last_value bigint, clock_value bigint, is_clock_behind boolean, min_step bigint
) RETURNS bigint LANGUAGE sql VOLATILE
RETURN CASE WHEN clock_value > last_value AND NOT is_clock_behind THEN clock_value
    ELSE greatest(last_value, clock_value) + min_step + (random() * 128 * min_step)::bigint END;

-- Until the first restore, generations follow the clock in microseconds. A restore starts at twice
-- that, from where they follow it at a hundredth of the rate. The next restore is therefore above them,
-- even if its clock is behind by most of the time since the previous one.
CREATE OR REPLACE FUNCTION clonesafe.allocate_generations(count integer, highest_seen bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    clock_generation bigint := (
        SELECT CASE WHEN history.first_generation = 0 THEN now_us
            ELSE history.first_generation + (now_us - restored_at_us) / 100 END
        FROM clonesafe.history, clonesafe.get_unix_time_us() AS now_us);
    first_generation bigint;
BEGIN
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.generations'), 0);
    first_generation := greatest(nextval('clonesafe.generations'), clock_generation);
    -- After a restore, such a value is lost, and other hosts have seen the values that follow it.
    IF highest_seen >= first_generation THEN
        first_generation := CASE WHEN (SELECT restored_at_us = 0 FROM clonesafe.history)
            THEN highest_seen + 1
            ELSE clonesafe.skip_lost_values(highest_seen, 0, true, 1::bigint << 40) END;
    END IF;
    PERFORM setval('clonesafe.generations', first_generation + count - 1);
    -- Rolling back this block releases the lock now instead of after replication. It does not
    -- undo setval.
    RAISE SQLSTATE 'CS000';
EXCEPTION WHEN SQLSTATE 'CS000' THEN
    RETURN first_generation;
END $$;

CREATE OR REPLACE FUNCTION clonesafe.assign_version_number(new_version_id bigint, name text)
RETURNS integer LANGUAGE sql AS $$
    INSERT INTO clonesafe.version_numbers
    SELECT new_version_id, name,
        greatest(max(version_number) + 1, (SELECT first_version_number FROM clonesafe.history))
    FROM clonesafe.version_numbers WHERE function_name = name
    ON CONFLICT (version_id) DO NOTHING;
    SELECT version_number FROM clonesafe.version_numbers WHERE version_id = new_version_id;
$$;

-- A version whose ID precedes the last restore, and that the catalog lacks, was lost. It counts as
-- revoked, because nodes that kept running still have it.
CREATE OR REPLACE PROCEDURE clonesafe.grant_slots(
    INOUT marker bigint[], host_ids text[], epochs bigint[], slot_indexes integer[],
    sequences bigint[], version_ids bigint[], highest_seen bigint,
    INOUT generations bigint[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    is_live boolean[];
    revoked_ids bigint[];
    first_generation bigint;
BEGIN
    PERFORM pg_advisory_xact_lock_shared(hashtext('clonesafe.hosts'), lock_key)
    FROM (SELECT DISTINCT hashtext(unnest(host_ids)) AS lock_key ORDER BY 1) AS lock_keys;
    is_live := ARRAY(
        SELECT coalesce((
            SELECT epoch = epochs[index] AND expires_at > clock_timestamp()
            FROM clonesafe.hosts WHERE host_id = host_ids[index]), false)
        FROM generate_subscripts(host_ids, 1) AS index);
    -- Read after the host locks; see revoke_version.
    revoked_ids := ARRAY(SELECT version_id FROM clonesafe.revoked_versions) || ARRAY(
        SELECT DISTINCT requested_id FROM unnest(version_ids) AS requested_id
        WHERE requested_id < (SELECT first_version_id FROM clonesafe.history) AND NOT EXISTS (
            SELECT FROM clonesafe.function_versions WHERE version_id = requested_id));
    first_generation := clonesafe.allocate_generations(cardinality(host_ids), highest_seen);

    INSERT INTO clonesafe.slots AS slot
    SELECT DISTINCT ON (1, 2) host_ids[index] COLLATE "C", slot_indexes[index], epochs[index],
        sequences[index], first_generation + index - 1, version_ids[index]
    FROM generate_subscripts(host_ids, 1) AS index
    WHERE is_live[index] AND version_ids[index] <> ALL (revoked_ids) ORDER BY 1, 2, 4 DESC
    ON CONFLICT (host_id, slot_index) DO UPDATE
    SET epoch = excluded.epoch, sequence = excluded.sequence, generation = excluded.generation,
        version_id = excluded.version_id
    WHERE slot.epoch <> excluded.epoch OR slot.sequence < excluded.sequence;

    generations := ARRAY(
        SELECT CASE WHEN NOT is_live[index] THEN NULL
            WHEN version_ids[index] = ANY (revoked_ids) THEN -1 ELSE coalesce((
            SELECT generation FROM clonesafe.slots
            WHERE host_id = host_ids[index] AND slot_index = slot_indexes[index]
                AND sequence = sequences[index]), 0) END
        FROM generate_subscripts(host_ids, 1) AS index);
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- Moves the counters and logs the restore. Returns the first generation, which takes effect together
-- with restored_at_us.
CREATE FUNCTION clonesafe.skip_lost_counters(highest_known_generation bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    now_us bigint := clonesafe.get_unix_time_us();
    is_clock_behind boolean := now_us < (SELECT restored_at_us FROM clonesafe.history);
    generation bigint := clonesafe.skip_lost_values(
        greatest(clonesafe.allocate_generations(1, 0), highest_known_generation), 2 * now_us,
        is_clock_behind, 1::bigint << 40);
BEGIN
    PERFORM clonesafe.lock_catalog();
    UPDATE clonesafe.history SET
        -- Hosts cache images by version ID.
        first_version_id = setval('clonesafe.version_ids', clonesafe.skip_lost_values(
            nextval('clonesafe.version_ids'), now_us / 1000, is_clock_behind, 1 << 20)),
        -- Seconds since 2026, which fit an integer.
        first_version_number = clonesafe.skip_lost_values(
            greatest(first_version_number - 1, (SELECT max(version_number) FROM clonesafe.version_numbers)),
            now_us / 1000000 - 1767225600, is_clock_behind, 1 << 10);
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.events'), 0);
    INSERT INTO clonesafe.events (event_id, call_id, event)
    SELECT clonesafe.skip_lost_values(coalesce(max(event_id), 0), now_us / 1000, is_clock_behind, 1 << 20),
        generation, json_build_object('action', 'restore', 'outcome', 'succeeded',
            'details', json_build_object('last_restored_event_id', max(event_id)))
    FROM clonesafe.events;
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.generations'), 0);
    PERFORM setval('clonesafe.generations', greatest(nextval('clonesafe.generations'), generation));
    RETURN generation;
END $$;

-- Hosts have renewed their certificates since the backup. Each that was valid then gets the time that it
-- had left, and at least a week. TLS still checks the certificate's own expiry.
CREATE FUNCTION clonesafe.extend_host_certificates() RETURNS void LANGUAGE sql AS $$
    UPDATE clonesafe.host_keys
    SET certificate_expires_at = greatest(certificate_expires_at,
        now() + greatest(interval '7 days', certificate_expires_at - backup.time))
    FROM (SELECT greatest(
        (SELECT max(state_changed_at) FROM clonesafe.host_keys),
        (SELECT max(expires_at) - interval '1 minute' FROM clonesafe.hosts WHERE isfinite(expires_at))
    ) AS time) AS backup
    WHERE state IN ('active', 'drained') AND certificate_expires_at > backup.time;
$$;

CREATE OR REPLACE PROCEDURE clonesafe.accept_restore(highest_known_generation bigint DEFAULT 0)
LANGUAGE plpgsql AS $$
DECLARE
    generation bigint := clonesafe.skip_lost_counters(highest_known_generation);
    target_host_id text;
BEGIN
    COMMIT;
    PERFORM clonesafe.extend_host_certificates();
    COMMIT;
    FOR target_host_id IN SELECT host_id FROM clonesafe.hosts LOOP
        PERFORM clonesafe.lock_host(target_host_id);
        PERFORM clonesafe.revoke_host(target_host_id);
        COMMIT;
    END LOOP;
    UPDATE clonesafe.history SET is_lost = false, first_generation = generation,
        restored_at_us = greatest(restored_at_us + 1, clonesafe.get_unix_time_us());
END $$;

-- A backup of the previous release is accepted with that release's procedure, before any node has
-- migrated it. No host has a lease then. first_generation is offset to the earlier restored_at_us.
DO $$
DECLARE
    generation bigint;
BEGIN
    IF (SELECT restored_at_us > 0 FROM clonesafe.history)
        AND NOT EXISTS (SELECT FROM clonesafe.hosts WHERE isfinite(expires_at))
    THEN
        generation := clonesafe.skip_lost_counters(0);
        PERFORM clonesafe.extend_host_certificates();
        UPDATE clonesafe.history
        SET first_generation = generation - (clonesafe.get_unix_time_us() - restored_at_us) / 100;
    END IF;
END $$;
