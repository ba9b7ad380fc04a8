-- Takes the advisory locks in the order of apply_takeovers, and the rows in the order of renew_hosts
-- and of commits.
CREATE OR REPLACE PROCEDURE clonesafe.register_hosts(
    INOUT marker bigint[], host_ids text[], instance_ids text[], previous_epochs bigint[],
    addresses text[], ttl_ms bigint,
    INOUT new_epochs bigint[] DEFAULT NULL, INOUT now_us bigint DEFAULT NULL, zones text[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    item integer;
BEGIN
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.hosts'), lock_key)
    FROM (SELECT DISTINCT hashtext(unnest(host_ids)) AS lock_key ORDER BY 1) AS lock_keys;
    new_epochs := array_fill(NULL::bigint, ARRAY[cardinality(host_ids)]);
    FOR item IN
        SELECT index FROM generate_subscripts(host_ids, 1) AS index
        ORDER BY host_ids[index] COLLATE "C", index
    LOOP
        new_epochs[item] := clonesafe.register_host(
            host_ids[item], instance_ids[item], previous_epochs[item], addresses[item], ttl_ms);
        IF zones[item] <> '' AND new_epochs[item] IS NOT NULL THEN
            INSERT INTO clonesafe.host_zones VALUES (host_ids[item], new_epochs[item], zones[item])
            ON CONFLICT (host_id) DO UPDATE SET epoch = excluded.epoch, zone = excluded.zone;
        END IF;
    END LOOP;
    now_us := clonesafe.get_unix_time_us();
    CALL clonesafe.commit_with_marker(marker);
END $$;
