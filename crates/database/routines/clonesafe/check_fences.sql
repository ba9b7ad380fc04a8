-- Applies a batch's takeovers, and locks the slots of the items that pass the fence. A commit calls it
-- before it takes any other lock, and checks the expiry of those items' leases after its last lock wait.
-- Elements of takeover_* are NULL for an item without a takeover, and the arrays if no item has one.
--
-- Outcomes: duplicate, which means that the item has passed; fenced; lease_expired, for a takeover that a
-- renewal could still allow; invalid_entry, for an item with an element in errors.
CREATE OR REPLACE FUNCTION clonesafe.check_fences(
    host_ids text[], slot_indexes integer[], generations bigint[], version_ids bigint[],
    takeover_epochs bigint[], takeover_sequences bigint[], errors text[]
) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
    is_live boolean[];
BEGIN
    IF takeover_epochs IS NOT NULL THEN
        is_live := (clonesafe.apply_takeovers(
            host_ids, takeover_epochs, slot_indexes, takeover_sequences, version_ids, generations
        )).is_live;
    END IF;
    -- A takeover that started earlier makes this statement wait and then read the new generation.
    -- One that starts later waits until this transaction is replicated.
    RETURN ARRAY(
        SELECT outcome FROM (
            SELECT index, CASE
                WHEN errors[index] IS NOT NULL THEN 'invalid_entry'
                WHEN (
                    SELECT true FROM clonesafe.slots
                    WHERE host_id = host_ids[index] AND slot_index = slot_indexes[index]
                        AND generation = generations[index] AND version_id = version_ids[index]
                    FOR SHARE
                ) THEN 'duplicate'
                WHEN NOT is_live[index] THEN 'lease_expired'
                ELSE 'fenced' END AS outcome
            FROM (
                SELECT index FROM generate_subscripts(host_ids, 1) AS index
                ORDER BY host_ids[index] COLLATE "C", slot_indexes[index] OFFSET 0
            ) AS in_lock_order OFFSET 0
        ) AS locked ORDER BY index);
END $$;
