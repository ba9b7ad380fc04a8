-- The table into which commits insert their entries.
CREATE OR REPLACE FUNCTION clonesafe.find_open_entry_table() RETURNS regclass LANGUAGE sql STABLE AS $$
    SELECT refobjid FROM pg_rewrite JOIN pg_depend ON classid = pg_rewrite.tableoid AND objid = pg_rewrite.oid
    WHERE ev_class = 'clonesafe.open_entries'::regclass AND refobjid <> ev_class LIMIT 1
$$;
