-- The body of a DO block that lets a rollback undo setval. ALTER SEQUENCE gives a sequence a new
-- file, which only a commit keeps, and blocks other sessions' nextval until then.
DECLARE
    sequence record;
BEGIN
    FOR sequence IN
        SELECT seqrelid::regclass AS name, seqcache FROM pg_sequence
        WHERE seqrelid = ANY (current_setting('clonesafe.selected_sequence_ids')::oid[]) ORDER BY seqrelid
    LOOP
        EXECUTE format('ALTER SEQUENCE %s CACHE %s', sequence.name, sequence.seqcache);
    END LOOP;
END
