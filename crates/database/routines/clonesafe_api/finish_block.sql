-- Runs between two transaction blocks of an invocation. It does what a COMMIT does and the release of a
-- savepoint does not, or refuses if only a COMMIT can do that.
CREATE OR REPLACE FUNCTION clonesafe_api.finish_block(checks_code boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    written_ids oid[];
    may_have_session_lock boolean;
    cause text;
BEGIN
    SELECT array_agg(relation) FILTER (WHERE mode = 'RowExclusiveLock'), bool_or(locktype = 'advisory')
    INTO written_ids, may_have_session_lock FROM pg_locks WHERE pid = pg_backend_pid();
    IF may_have_session_lock THEN
        BEGIN
            PERFORM clonesafe_api.refuse_session_locks();
        EXCEPTION WHEN feature_not_supported THEN
            cause := 'a session lock';
        END;
    END IF;
    IF pg_my_temp_schema() <> 0 AND EXISTS (
        SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema()
    ) THEN
        cause := 'a temporary object';
    ELSIF EXISTS (SELECT FROM clonesafe_api.list_cursors() WHERE is_held) THEN
        cause := 'a WITH HOLD cursor of a routine';
    END IF;
    IF cause IS NOT NULL THEN
        RAISE SQLSTATE 'CS002' USING MESSAGE = format('SQL rule 3: a block has left %s, so it must be the last of its '
            'invocation; move the later statements into that transaction block', cause);
    END IF;
    IF checks_code THEN
        SELECT pg_describe_object(catalog_id, object_id, 0) INTO cause FROM clonesafe_api.classify_code()
        WHERE class = 'session' LIMIT 1;
        IF FOUND THEN
            RAISE SQLSTATE 'CS002' USING MESSAGE = format('SQL rule 4: a routine can change a session setting (%s), so no '
                'transaction block may follow a committed one, or commit outside an invocation; '
                'use SET LOCAL or set_config(..., true) there', cause);
        END IF;
    END IF;
    PERFORM clonesafe_api.close_cursors();
    PERFORM clonesafe_api.finish_constraints(written_ids);
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.finish_block TO PUBLIC;
