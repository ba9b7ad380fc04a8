-- Returns the next page of requests after (after_tick, after_time) and up to (until_tick,
-- until_time), with their entries. A page consists of whole batches, and ends with the batch that
-- reaches max_rows or max_bytes.
CREATE OR REPLACE FUNCTION clonesafe.scan_requests(
    after_tick integer, after_time timestamptz, until_tick integer, until_time timestamptz,
    max_rows integer, max_bytes bigint
) RETURNS TABLE (
    retention_tick integer, committed_at timestamptz, function_name text, request_id text,
    generation bigint, version_id bigint, is_cold_start boolean, encrypted_response bytea,
    entry_count integer, entry_indexes integer[], entry_generations bigint[]
) LANGUAGE sql STABLE SET enable_nestloop = off AS $$
    WITH page AS MATERIALIZED (
        SELECT * FROM (
            SELECT *, sum(octet_length(encrypted_response)) OVER (
                ORDER BY retention_tick, committed_at
                GROUPS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS preceding_bytes
            FROM (
                SELECT * FROM clonesafe.unexpired_requests
                WHERE (retention_tick, committed_at) > (after_tick, after_time)
                    AND (retention_tick, committed_at) <= (until_tick, until_time)
                ORDER BY retention_tick, committed_at FETCH FIRST max_rows ROWS WITH TIES
            ) AS candidates
        ) AS measured WHERE coalesce(preceding_bytes, 0) < max_bytes
    ), entries AS (
        SELECT committed_at, function_name, request_id,
            array_agg(entry_index ORDER BY entry_index, generation) AS indexes,
            array_agg(generation ORDER BY entry_index, generation) AS generations
        FROM clonesafe.ledger_entries
        WHERE committed_at = ANY (ARRAY(SELECT DISTINCT committed_at FROM page))
        GROUP BY 1, 2, 3
    )
    SELECT retention_tick, committed_at, function_name, request_id, generation, version_id,
        is_cold_start, encrypted_response, entry_count, coalesce(indexes, '{}'),
        coalesce(generations, '{}')
    FROM page LEFT JOIN entries USING (committed_at, function_name, request_id)
    ORDER BY retention_tick, committed_at;
$$;
