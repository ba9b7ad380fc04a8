-- Gives each item's slot to its generation, unless the slot has seen that sequence or a later one, or the
-- epoch has no live lease. An item whose epoch is NULL only locks its slot, so that a batch takes all of
-- its row locks in one order. The caller holds no row lock yet.
--
-- An element of is_live is false if the lease has expired, and NULL if the epoch is over or NULL.
CREATE OR REPLACE FUNCTION clonesafe.apply_takeovers(
    host_ids text[], epochs bigint[], slot_indexes integer[], sequences bigint[],
    version_ids bigint[], generations bigint[], OUT is_live boolean[], OUT revoked_ids bigint[]
) LANGUAGE plpgsql AS $$
BEGIN
    -- Excludes revocations, which would not see a slot row that this transaction adds.
    PERFORM pg_advisory_xact_lock_shared(hashtext('clonesafe.hosts'), lock_key) FROM (
        SELECT DISTINCT hashtext(host_id) AS lock_key
        FROM unnest(host_ids, epochs) AS item (host_id, epoch) WHERE epoch IS NOT NULL ORDER BY 1
    ) AS lock_keys;

    -- Read after the host locks; see revoke_version. A version whose ID precedes the last restore, and
    -- that the catalog lacks, was lost. It counts as revoked, because nodes that kept running still have it.
    SELECT ARRAY(
        SELECT CASE WHEN item.epoch IS NOT NULL THEN (
            SELECT expires_at > clock_timestamp() FROM clonesafe.hosts
            WHERE host_id = item.host_id AND epoch = item.epoch AND isfinite(expires_at)) END
        FROM unnest(host_ids, epochs) AS item (host_id, epoch)
    ), ARRAY(
        SELECT requested_id FROM (SELECT DISTINCT unnest(version_ids) AS requested_id) AS requested
        WHERE coalesce(
            (SELECT state = 'revoked' FROM clonesafe.function_versions WHERE version_id = requested_id),
            requested_id < (SELECT first_version_id FROM clonesafe.history))
    ) INTO is_live, revoked_ids;

    -- A revoked version leaves a row without a generation. That tombstone rejects a copy of the
    -- takeover that read the version's state earlier.
    INSERT INTO clonesafe.slots AS slot
    SELECT item.host_id, item.slot_index, epochs[index], sequences[index],
        CASE WHEN version_ids[index] <> ALL (revoked_ids) THEN generations[index] END,
        version_ids[index]
    FROM (
        SELECT DISTINCT ON (1, 2) host_id COLLATE "C", slot_index, index::integer
        FROM unnest(host_ids, slot_indexes) WITH ORDINALITY AS item (host_id, slot_index, index)
        ORDER BY 1, 2, is_live[index] IS NOT TRUE, sequences[index] DESC OFFSET 0
    ) AS item
    WHERE CASE WHEN is_live[index] THEN true ELSE (
        SELECT false FROM clonesafe.slots
        WHERE host_id = item.host_id AND slot_index = item.slot_index FOR SHARE) END
    ON CONFLICT (host_id, slot_index) DO UPDATE
    SET epoch = excluded.epoch, sequence = excluded.sequence, generation = excluded.generation,
        version_id = excluded.version_id
    WHERE slot.epoch <> excluded.epoch OR slot.sequence < excluded.sequence;
END $$;
