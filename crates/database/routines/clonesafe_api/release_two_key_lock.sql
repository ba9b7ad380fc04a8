-- The privilege for a call is checked even in a branch that does not run.
CREATE OR REPLACE FUNCTION clonesafe_api.release_two_key_lock(first integer, second integer, is_shared boolean) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN CASE WHEN is_shared THEN pg_advisory_unlock_shared(first, second) ELSE pg_advisory_unlock(first, second) END;
END $$;
