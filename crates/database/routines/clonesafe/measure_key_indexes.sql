-- Returns the bytes of the primary keys of the partitions that hold epoch.
CREATE OR REPLACE FUNCTION clonesafe.measure_key_indexes(epoch bigint) RETURNS bigint LANGUAGE sql AS $$
    SELECT pg_relation_size(format('clonesafe.epoch_requests_%s_pkey', epoch / 1000000))
        + pg_relation_size(format('clonesafe.epoch_values_%s_pkey', epoch / 1000000));
$$;
