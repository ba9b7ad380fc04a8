-- Refuses if finish_constraints cannot set the mode of a deferrable constraint by its name: the constraint is on a written
-- table in a schema without USAGE, the invocation has created it, or one with the other initial mode has the same name.
CREATE OR REPLACE FUNCTION clonesafe_api.check_constraint_names(includes_deferred boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
DECLARE
    name text;
BEGIN
    SELECT conname INTO name FROM pg_constraint AS own
    WHERE oid >= 16384 AND condeferrable AND (includes_deferred OR NOT condeferred) AND CASE
        WHEN connamespace = 'clonesafe'::regnamespace THEN false
        WHEN NOT has_schema_privilege(connamespace, 'USAGE') THEN EXISTS (
            SELECT FROM pg_trigger WHERE tgconstraint = own.oid AND tgrelid = ANY (ARRAY(
                SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock')) OFFSET 0)
        WHEN condeferred THEN false
        WHEN age(xmin) <= 0 AND conrelid = ANY (ARRAY(
            SELECT relation FROM pg_locks
            WHERE pid = pg_backend_pid() AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock'))) THEN true
        ELSE EXISTS (
            SELECT FROM pg_constraint WHERE conname = own.conname AND connamespace = own.connamespace AND condeferred OFFSET 0) END;
    IF FOUND THEN
        RAISE SQLSTATE 'CS002' USING MESSAGE = format('SQL rule 3: a deferrable constraint cannot be named (%s), so an '
            'invocation can have only one transaction block; create it in a migration, with a name that is unique in '
            'a schema that the function may use', name);
    END IF;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.check_constraint_names TO PUBLIC;
