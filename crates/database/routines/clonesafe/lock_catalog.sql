-- Serializes the changes of the catalog. Commits and grants never take this lock.
CREATE OR REPLACE FUNCTION clonesafe.lock_catalog() RETURNS void LANGUAGE sql AS $$
    SELECT pg_advisory_xact_lock(hashtext('clonesafe.catalog'), 0);
$$;
