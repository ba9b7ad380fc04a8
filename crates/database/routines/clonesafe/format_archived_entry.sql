-- One line of an archive file.
CREATE OR REPLACE FUNCTION clonesafe.format_archived_entry(stored clonesafe.ledger_entries) RETURNS bytea
LANGUAGE sql STABLE AS $$
    SELECT convert_to(format(
        E'{"function_name":%s,"request_id":%s,"entry_index":%s,"generation":"%s","committed_at":"%s","entry":%s}\n',
        to_json(stored.function_name), to_json(stored.request_id), stored.entry_index, stored.generation,
        to_char(stored.committed_at AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS.US"Z"'), stored.entry), 'UTF8')
$$;
