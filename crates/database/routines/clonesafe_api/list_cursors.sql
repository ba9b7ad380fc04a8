-- Returns the portals and cursors that end with a transaction block. It leaves out the portal that ends with the
-- invocation, and the WITH HOLD cursors whose rows the endpoint has stored.
CREATE OR REPLACE FUNCTION clonesafe_api.list_cursors() RETURNS TABLE (cursor_name text, is_held boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT name, is_holdable FROM pg_cursors
    WHERE name NOT IN ('', 'clonesafe_transaction') AND NOT (is_holdable AND statement LIKE '%TABLE clonesafe_held_rows');
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.list_cursors TO PUBLIC;
