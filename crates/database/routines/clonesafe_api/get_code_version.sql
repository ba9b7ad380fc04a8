-- Returns a value that changes when an object is created that find_lock_free_version examines. It reads one index entry
-- of each catalog.
CREATE OR REPLACE FUNCTION clonesafe_api.get_code_version() RETURNS bigint
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
    RETURN hash_array_extended(ARRAY[
        (SELECT max(oid) FROM pg_proc), (SELECT max(oid) FROM pg_rewrite), (SELECT max(oid) FROM pg_policy),
        (SELECT max(oid) FROM pg_type), (SELECT max(oid) FROM pg_operator), (SELECT max(oid) FROM pg_trigger),
        (SELECT max(oid) FROM pg_attrdef), (SELECT max(oid) FROM pg_constraint)], 0);
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.get_code_version TO PUBLIC;
