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
