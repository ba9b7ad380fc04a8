-- Replaces the highest byte of a generation with this cell's index.
CREATE OR REPLACE FUNCTION clonesafe.add_cell_index(generation bigint) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT (clonesafe.get_cell_index()::bigint << 56) + generation % (1::bigint << 56);
$$;
