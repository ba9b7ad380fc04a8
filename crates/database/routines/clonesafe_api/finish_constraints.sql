-- Runs the deferred checks of the tables written_ids, and restores the initial mode of every constraint.
-- SET CONSTRAINTS ALL IMMEDIATE would fire guard_transaction too, so the constraints need their names.
CREATE OR REPLACE FUNCTION clonesafe_api.finish_constraints(written_ids oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
DECLARE
    deferred_names text;
    immediate_names text;
    has_trigger boolean;
BEGIN
    SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', '), bool_or(contype = 't')
    INTO deferred_names, has_trigger
    FROM pg_trigger, LATERAL (SELECT * FROM pg_constraint WHERE oid = tgconstraint OFFSET 0) AS deferrable_constraint
    WHERE tgrelid = ANY (written_ids) AND tgdeferrable AND connamespace <> 'clonesafe'::regnamespace;
    IF has_trigger THEN
        RAISE SQLSTATE 'CS002' USING MESSAGE = 'SQL rule 3: a block has written a table with a deferrable trigger, so it '
            'must be the last of its invocation; move the later statements into that transaction block';
    END IF;
    PERFORM clonesafe_api.check_constraint_names(includes_deferred => true);
    SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ') INTO immediate_names
    FROM pg_constraint WHERE oid >= 16384 AND condeferrable AND NOT condeferred AND has_schema_privilege(connamespace, 'USAGE');
    IF deferred_names IS NOT NULL THEN
        EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', deferred_names);
    END IF;
    SET CONSTRAINTS ALL DEFERRED;
    IF immediate_names IS NOT NULL THEN
        EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', immediate_names);
    END IF;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.finish_constraints TO PUBLIC;
