-- Creates the partitions for the million epochs from first_epoch. Unlike PARTITION OF, ATTACH blocks no commit.
--
-- Vacuum freezes new pages while they are still dirty, and never reads an index: only rejected commits
-- leave dead rows. No plan needs statistics of hashes or ciphertext, which are slow to compute.
CREATE OR REPLACE PROCEDURE clonesafe.create_key_partitions(first_epoch bigint) LANGUAGE plpgsql AS $$
DECLARE
    parent_name text;
    partition_name text;
    column_name name;
BEGIN
    FOREACH parent_name IN ARRAY
        '{clonesafe.epoch_requests, clonesafe.epoch_values, clonesafe.filter_pages}'::text[]
    LOOP
        partition_name := parent_name || '_' || first_epoch / 1000000;
        CONTINUE WHEN to_regclass(partition_name) IS NOT NULL;
        EXECUTE format('CREATE TABLE %s (LIKE %s INCLUDING STORAGE) WITH (
            autovacuum_vacuum_insert_scale_factor = 0, autovacuum_freeze_min_age = 0,
            autovacuum_vacuum_cost_limit = 400, autovacuum_analyze_scale_factor = 1,
            vacuum_index_cleanup = off, vacuum_truncate = false)',
            partition_name, parent_name);
        FOR column_name IN
            SELECT attname FROM pg_attribute
            WHERE attrelid = parent_name::regclass AND atttypid IN ('bytea'::regtype, 'uuid'::regtype)
        LOOP
            EXECUTE format('ALTER TABLE %s ALTER %I SET STATISTICS 0', partition_name, column_name);
        END LOOP;
        EXECUTE format('ALTER TABLE %s OWNER TO %s', partition_name,
            (SELECT relowner::regrole FROM pg_class WHERE oid = parent_name::regclass));
        EXECUTE format('ALTER TABLE %s ATTACH PARTITION %s FOR VALUES FROM (%s) TO (%s)',
            parent_name, partition_name, first_epoch, first_epoch + 1000000);
    END LOOP;
END $$;
-- For the first epoch, whose migration precedes this routine.
DO $$
DECLARE
    open_epoch bigint := max(epoch) FROM clonesafe.key_epochs;
BEGIN
    CALL clonesafe.create_key_partitions(open_epoch - open_epoch % 1000000);
END $$;
