-- Replaces CLOSE ALL, which would also close what list_cursors leaves out.
CREATE OR REPLACE FUNCTION clonesafe_api.close_cursors() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    name text;
BEGIN
    FOREACH name IN ARRAY ARRAY(SELECT cursor_name FROM clonesafe_api.list_cursors()) LOOP
        EXECUTE format('CLOSE %I', name);
    END LOOP;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.close_cursors TO PUBLIC;
