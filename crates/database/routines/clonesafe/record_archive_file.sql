-- Records a file, and deletes its entries in the same transaction. Unless the deleted rows are exactly the content
-- that has the SHA-256 content_digest, it changes nothing. is_recorded is also true for a resent call.
CREATE OR REPLACE PROCEDURE clonesafe.record_archive_file(
    INOUT marker bigint[], name text, content_digest bytea, request_hashes integer[],
    first_time timestamptz, last_time timestamptz, last_tick integer, INOUT is_recorded boolean DEFAULT true
) LANGUAGE plpgsql AS $$
DECLARE
    deleted record;
BEGIN
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.archive'), 0);
    IF NOT EXISTS (SELECT FROM clonesafe.archive_files WHERE file_name = name) THEN
        WITH entries AS (
            DELETE FROM clonesafe.ledger_entries AS stored
            WHERE committed_at BETWEEN first_time AND last_time AND retention_tick <= last_tick
            RETURNING *, clonesafe.format_archived_entry(stored) AS line, tableoid AS table_id, ctid AS row_id
        )
        SELECT sha256(string_agg(line, '' ORDER BY
                committed_at, function_name COLLATE "C", request_id COLLATE "C", entry_index, generation, entry)) AS digest,
            count(*) AS entry_count, array_agg(table_id) AS table_ids,
            array_agg((row_id::text::point)[0]::bigint) AS page_numbers
        INTO deleted FROM entries;
        is_recorded := deleted.digest IS NOT DISTINCT FROM content_digest;
        IF is_recorded THEN
            INSERT INTO clonesafe.archive_files
            VALUES (first_time, last_time, name, deleted.entry_count, request_hashes);
            CALL clonesafe.refresh_entry_summaries(deleted.table_ids, deleted.page_numbers);
        ELSE
            ROLLBACK;
        END IF;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
