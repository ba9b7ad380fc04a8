-- Precedes a backend's use by another connection or invocation. A routine's cached plan keeps constants, such as
-- timestamptz 'now' or the result of a function that is wrongly declared IMMUTABLE. The runner's own plans stay
-- if the only routines are in C, or in the schemas of other functions.
CREATE OR REPLACE FUNCTION clonesafe_api.discard_routine_plans() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET jit = off AS $$
BEGIN
    IF EXISTS (
        SELECT FROM pg_proc WHERE oid >= 16384 AND probin IS NULL AND CASE
            WHEN pronamespace IN ('clonesafe'::regnamespace::oid, 'clonesafe_api'::regnamespace::oid) THEN false
            ELSE has_schema_privilege(pronamespace, 'USAGE') OR NOT starts_with(pronamespace::regnamespace::text, 'fn_') END
    ) THEN
        DISCARD PLANS;
    END IF;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.discard_routine_plans TO PUBLIC;
