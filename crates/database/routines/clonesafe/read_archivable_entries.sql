-- Returns the content of the next archive file, or no row. It has the oldest entries from start_time until before
-- end_time whose request IDs have expired, and ends with the commit time that reaches max_bytes.
CREATE OR REPLACE FUNCTION clonesafe.read_archivable_entries(start_time timestamptz, end_time timestamptz, max_bytes bigint)
RETURNS TABLE (content bytea, first_time timestamptz, last_time timestamptz, last_tick integer)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    stored clonesafe.ledger_entries;
    line bytea;
    lines bytea[];
    byte_count bigint := 0;
BEGIN
    last_tick := expired_tick FROM clonesafe.retention;
    -- Spares the scan the entries of stored requests. After a clock jump, it delays some others.
    end_time := least(end_time, (
        SELECT committed_at FROM clonesafe.unexpired_requests WHERE retention_tick > last_tick
        ORDER BY retention_tick, committed_at LIMIT 1));
    FOR stored IN
        SELECT * FROM clonesafe.ledger_entries
        WHERE committed_at >= start_time AND committed_at < end_time AND retention_tick <= last_tick
        ORDER BY committed_at, function_name COLLATE "C", request_id COLLATE "C", entry_index, generation, entry
    LOOP
        EXIT WHEN byte_count >= max_bytes AND stored.committed_at > last_time;
        line := clonesafe.format_archived_entry(stored);
        lines := array_append(lines, line);
        byte_count := byte_count + octet_length(line);
        first_time := coalesce(first_time, stored.committed_at);
        last_time := stored.committed_at;
    END LOOP;
    IF FOUND THEN
        content := string_agg(item, '') FROM unnest(lines) AS item;
        RETURN NEXT;
    END IF;
END $$;
