-- Extrapolates the recent growth. It returns no row until that has been measured for ten minutes.
-- StorageForecast in crates/protocol describes the columns.
CREATE OR REPLACE FUNCTION clonesafe.forecast_storage() RETURNS TABLE (
    window_s bigint, free_bytes bigint, key_bytes bigint, key_bytes_per_day bigint, final_key_bytes bigint,
    other_bytes_per_day bigint, final_filter_bytes bigint
) LANGUAGE plpgsql SET lock_timeout = '300ms' AS $$
DECLARE
    -- 3.7 bytes in a segment, and half as much again during a merge.
    filter_bytes_per_key CONSTANT double precision := 3.7 * 1.5;
    tick integer := clonesafe.get_retention_tick();
    kept_s integer := period_s FROM clonesafe.retention;
    -- The keys' rate is that of the last two partitions, so no expiry affects it.
    first_partition bigint := greatest(1, max(epoch) / 1000000 - 1, min(epoch) / 1000000) FROM clonesafe.key_epochs;
    key_window_s integer := greatest(1, tick - first_tick) FROM clonesafe.key_epochs
        WHERE epoch >= first_partition * 1000000 ORDER BY epoch LIMIT 1;
    sample clonesafe.size_samples;
BEGIN
    SELECT * INTO sample FROM clonesafe.size_samples WHERE sample_tick <= tick - 600 ORDER BY sample_tick LIMIT 1;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    window_s := tick - sample.sample_tick;
    other_bytes_per_day := greatest(0, clonesafe.measure_other_bytes() - sample.other_bytes) * 86400.0 / window_s;
    SELECT sum(byte_count),
        sum(byte_count) FILTER (WHERE partition_number >= first_partition) * 86400 / key_window_s,
        sum(key_count) FILTER (WHERE partition_number >= first_partition) * kept_s / key_window_s * filter_bytes_per_key
    INTO key_bytes, key_bytes_per_day, final_filter_bytes FROM clonesafe.list_key_tables();
    -- A partition outlasts its first keys by an eighth of the period.
    final_key_bytes := key_bytes_per_day / 86400.0 * kept_s * 9 / 8;
    BEGIN
        -- Only a server that clonesafe runs has this file.
        free_bytes := substring(pg_read_file('pgsql_tmp_free_bytes', 0, 18, true) FROM '\d+');
    EXCEPTION WHEN insufficient_privilege OR feature_not_supported OR data_exception THEN
    END;
    RETURN NEXT;
EXCEPTION WHEN lock_not_available THEN
END $$;
