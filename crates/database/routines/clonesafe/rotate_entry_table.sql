-- Directs new entries to a new child table of ledger_entries, if the present one has max_bytes. So none reaches
-- PostgreSQL's limit of 32 TB. An operator's trigger or publication prevents it, because it would miss them.
CREATE OR REPLACE PROCEDURE clonesafe.rotate_entry_table(max_bytes bigint) LANGUAGE plpgsql AS $$
DECLARE
    parent_id regclass := 'clonesafe.ledger_entries';
    open_table_id regclass := clonesafe.find_open_entry_table();
    new_name text := 'clonesafe.ledger_entries_' || clonesafe.get_retention_tick();
    parent pg_class;
BEGIN
    IF pg_table_size(open_table_id) < max_bytes
        OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid IN (parent_id, open_table_id))
        OR EXISTS (SELECT FROM pg_publication_tables WHERE schemaname = 'clonesafe' AND tablename ^@ 'ledger_entries')
    THEN
        RETURN;
    END IF;
    SELECT * INTO parent FROM pg_class WHERE oid = parent_id;
    SET LOCAL synchronous_commit = off;
    -- This lock blocks no commit, and a wait of over a second cancels an autovacuum.
    SET LOCAL lock_timeout = '2s';
    EXECUTE format('CREATE TABLE %s (LIKE %s INCLUDING ALL) WITH (%s)',
        new_name, parent_id, array_to_string(parent.reloptions, ', '));
    EXECUTE format('ALTER TABLE %s INHERIT %s, OWNER TO %s, ALTER entry SET STATISTICS 0',
        new_name, parent_id, parent.relowner::regrole);
    SET LOCAL lock_timeout = '250ms';
    EXECUTE format('CREATE OR REPLACE VIEW clonesafe.open_entries AS TABLE %s', new_name);
EXCEPTION WHEN lock_not_available THEN
END $$;
