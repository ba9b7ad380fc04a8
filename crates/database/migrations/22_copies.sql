-- A copy of the database lists the nodes and hosts of its original, and cannot be told from a restarted or
-- promoted server. So a process uses an address only if it was renewed on a server that the process has
-- used itself. Its other rows are inherited: their times were already there when its first server started.

-- Exactly one row. A column on the tables of addresses would need locks that deadlock with commits.
CREATE TABLE clonesafe.current_server (
    server_number bigint PRIMARY KEY,
    started_at timestamptz
);
INSERT INTO clonesafe.current_server SELECT 0, (
    SELECT pg_postmaster_start_time() FROM clonesafe.service_addresses
    WHERE announced_at > pg_postmaster_start_time() LIMIT 1);

-- Values of service_addresses.announced_at and hosts.expires_at, and the first server that started with each.
CREATE TABLE clonesafe.inherited_times (
    inherited_time timestamptz PRIMARY KEY,
    server_number bigint NOT NULL
);

-- Precedes a process's use of a primary. Returns that server's number.
CREATE PROCEDURE clonesafe.record_server_start(INOUT current_number bigint DEFAULT NULL)
LANGUAGE plpgsql AS $$
BEGIN
    -- A deposed primary has no standby to wait for.
    SET LOCAL synchronous_commit = local;
    UPDATE clonesafe.current_server
    SET server_number = server_number + 1, started_at = pg_postmaster_start_time()
    WHERE started_at IS DISTINCT FROM pg_postmaster_start_time()
    RETURNING server_number INTO current_number;
    IF FOUND THEN
        WITH present (row_time) AS (
            SELECT announced_at FROM clonesafe.service_addresses
            UNION SELECT expires_at FROM clonesafe.hosts
        ), deleted AS (
            DELETE FROM clonesafe.inherited_times WHERE inherited_time NOT IN (TABLE present)
        )
        INSERT INTO clonesafe.inherited_times SELECT row_time, current_number FROM present
        ON CONFLICT DO NOTHING;
    END IF;
    SELECT server_number INTO current_number FROM clonesafe.current_server;
    COMMIT;
END $$;

-- The returned marker is in this database and in its later copies, but in no earlier copy.
CREATE PROCEDURE clonesafe.write_marker(INOUT marker bigint[]) LANGUAGE plpgsql AS $$
BEGIN
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- register_hosts, which also records the key of a host that joined after a restored backup, so that it
-- can be listed and revoked. Its token and expiry are unknown, so it must join again to renew its certificate.
CREATE PROCEDURE clonesafe.register_hosts_with_keys(
    INOUT marker bigint[], host_ids text[], instance_ids text[], previous_epochs bigint[],
    addresses text[], ttl_ms bigint, public_keys bytea[],
    INOUT new_epochs bigint[] DEFAULT NULL, INOUT now_us bigint DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT restored_at_us > 0 FROM clonesafe.history) THEN
        INSERT INTO clonesafe.host_keys
            (public_key, host_id, token_id, authority_version, certificate_expires_at)
        SELECT caller_key, caller_id, '', 0, now()
        FROM unnest(public_keys, host_ids) AS caller (caller_key, caller_id)
        WHERE NOT EXISTS (SELECT FROM clonesafe.host_keys WHERE host_id = caller_id)
        ORDER BY caller_id ON CONFLICT DO NOTHING;
        COMMIT;
    END IF;
    CALL clonesafe.register_hosts(
        marker, host_ids, instance_ids, previous_epochs, addresses, ttl_ms, new_epochs, now_us);
END $$;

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
    -- Such a value is from a lost history, in which other hosts have seen the values that follow it. That can
    -- be a restore, from which the operator has returned to this database.
    IF highest_seen >= first_generation THEN
        first_generation := clonesafe.skip_lost_values(highest_seen, 0, true, 1::bigint << 40);
    END IF;
    PERFORM setval('clonesafe.generations', first_generation + count - 1);
    -- Rolling back this block releases the lock now instead of after replication. It does not
    -- undo setval.
    RAISE SQLSTATE 'CS000';
EXCEPTION WHEN SQLSTATE 'CS000' THEN
    RETURN first_generation;
END $$;
