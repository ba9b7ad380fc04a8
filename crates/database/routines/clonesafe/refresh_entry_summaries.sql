-- Rebuilds the Bloom filters of these pages of ledger_entries. A filter never forgets a request ID, so it would
-- match every ID after a few rounds of archiving and reuse. One skipped round costs few false positives.
CREATE OR REPLACE PROCEDURE clonesafe.refresh_entry_summaries(table_ids oid[], page_numbers bigint[])
LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
DECLARE
    pages_per_range CONSTANT integer := 4;
    index_id regclass;
    first_page bigint;
BEGIN
    FOR index_id, first_page IN
        SELECT indexrelid, range_index * pages_per_range
        FROM (SELECT DISTINCT unnest(table_ids), unnest(page_numbers) / pages_per_range) AS ranges (table_id, range_index)
            JOIN pg_index ON indrelid = table_id
            JOIN pg_opclass ON pg_opclass.oid = indclass[0] AND opcname = 'text_bloom_ops'
    LOOP
        -- Their lock blocks no commit, and a wait of over a second cancels an autovacuum.
        PERFORM brin_desummarize_range(index_id, first_page);
        PERFORM brin_summarize_range(index_id, first_page);
    END LOOP;
EXCEPTION WHEN lock_not_available THEN
END $$;
