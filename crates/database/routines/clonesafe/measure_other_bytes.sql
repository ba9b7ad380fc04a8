-- The size of everything that does not expire with request IDs: mostly entries and functions' tables.
CREATE OR REPLACE FUNCTION clonesafe.measure_other_bytes() RETURNS bigint LANGUAGE sql AS $$
    SELECT pg_database_size(current_database()) - sum(byte_count) FROM clonesafe.list_key_tables()
$$;
