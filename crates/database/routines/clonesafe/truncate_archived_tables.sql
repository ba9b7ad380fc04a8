-- Frees each empty table of ledger_entries that gets no further entry, and so would never reuse its space.
CREATE OR REPLACE PROCEDURE clonesafe.truncate_archived_tables() LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
DECLARE
    table_id regclass;
    is_empty boolean;
    emptiness_query text;
BEGIN
    FOR table_id IN
        SELECT inhrelid FROM pg_inherits WHERE inhparent = 'clonesafe.ledger_entries'::regclass
        UNION SELECT 'clonesafe.ledger_entries'::regclass EXCEPT SELECT clonesafe.find_open_entry_table()
    LOOP
        emptiness_query := format('SELECT NOT EXISTS (SELECT FROM ONLY %s)', table_id);
        EXECUTE emptiness_query INTO is_empty;
        CONTINUE WHEN NOT is_empty OR pg_relation_size(table_id) = 0;
        EXECUTE 'LOCK ONLY ' || table_id;
        EXECUTE emptiness_query INTO is_empty;
        CONTINUE WHEN NOT is_empty;
        EXECUTE 'TRUNCATE ONLY ' || table_id;
    END LOOP;
EXCEPTION WHEN lock_not_available THEN
END $$;
