-- Drops one partition whose epochs have all expired. The tables of epoch 0 are truncated, because views name them.
CREATE OR REPLACE PROCEDURE clonesafe.drop_expired_partition() LANGUAGE plpgsql AS $$
DECLARE
    first_epoch bigint := min(epoch) FROM clonesafe.key_epochs;
    partition_id regclass;
    parent_id regclass;
    transaction_ids text[];
BEGIN
    -- In random order, so that a table which is in use delays no other.
    SELECT * INTO partition_id, parent_id FROM (
        SELECT inhrelid, inhparent FROM pg_inherits
        WHERE inhparent = ANY ('{clonesafe.epoch_requests, clonesafe.epoch_values, clonesafe.filter_pages}'::regclass[])
            AND substring(inhrelid::regclass::text FROM '_(\d+)$')::numeric < first_epoch / 1000000
        UNION ALL
        SELECT table_id, NULL FROM unnest('{clonesafe.legacy_requests, clonesafe.legacy_values}'::regclass[]) AS table_id
        WHERE first_epoch > 0 AND pg_relation_size(table_id) > 0
    ) AS expired ORDER BY random() LIMIT 1;
    IF NOT FOUND THEN
        RETURN;
    END IF;

    -- Commits queue behind a request for an exclusive lock. So none is made until the present holders of
    -- the tables have finished, which a long reader, such as a backup, does not.
    FOR poll_index IN 0..10 LOOP
        transaction_ids := ARRAY(
            SELECT virtualtransaction FROM pg_locks
            WHERE relation IN (partition_id, parent_id) AND pid <> pg_backend_pid()
                AND (poll_index = 0 OR virtualtransaction = ANY (transaction_ids)));
        EXIT WHEN transaction_ids = '{}';
        PERFORM pg_sleep(0.03);
    END LOOP;
    IF transaction_ids = '{}' THEN
        SET LOCAL synchronous_commit = off;
        SET LOCAL lock_timeout = '250ms';
        EXECUTE CASE WHEN parent_id IS NULL THEN 'TRUNCATE ' ELSE 'DROP TABLE ' END || partition_id;
    END IF;
EXCEPTION WHEN lock_not_available OR undefined_table THEN
END $$;
