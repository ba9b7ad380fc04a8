-- A commit of release 0.2.0 that has waited for the migration still runs that release's routine, and
-- inserts into what is now a view. Its node repeats it after this error.
CREATE OR REPLACE FUNCTION clonesafe.abort_outdated_commit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    RAISE serialization_failure USING MESSAGE = 'clonesafe.requests has become a read-only view';
END $$;
CREATE OR REPLACE TRIGGER abort_outdated_commit INSTEAD OF INSERT ON clonesafe.requests
FOR EACH ROW EXECUTE FUNCTION clonesafe.abort_outdated_commit();
