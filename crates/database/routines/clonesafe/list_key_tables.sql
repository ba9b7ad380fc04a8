-- The tables that expire with the retention period. Those of epoch 0 have partition number 0.
CREATE OR REPLACE FUNCTION clonesafe.list_key_tables()
RETURNS TABLE (partition_number bigint, byte_count bigint, key_count double precision) LANGUAGE sql AS $$
    SELECT coalesce(substring(relname FROM '_(\d+)$')::bigint, 0), pg_total_relation_size(oid),
        -- A failover resets the statistics, and reltuples lags until the next vacuum.
        greatest(reltuples, pg_stat_get_live_tuples(oid))
    FROM pg_class WHERE oid = ANY ('{clonesafe.legacy_requests, clonesafe.legacy_values}'::regclass[] || ARRAY(
        SELECT inhrelid::regclass FROM pg_inherits
        WHERE inhparent = ANY ('{clonesafe.epoch_requests, clonesafe.epoch_values, clonesafe.filter_pages}'::regclass[])))
$$;
