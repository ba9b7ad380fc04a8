-- The body of a DO block that lets a rollback undo setval. ALTER SEQUENCE gives a sequence a new
-- file, which only a commit keeps, and blocks other sessions' nextval until then.
DECLARE
    sequence record;
BEGIN
    IF :script IS NULL OR EXISTS (
        SELECT FROM pg_proc
        WHERE pg_has_role(proowner, 'MEMBER') AND coalesce(pg_get_function_sqlbody(oid), prosrc) ~* 'setval'
            AND strpos(lower(:script), lower(proname)) > 0
    ) THEN
        FOR sequence IN
            SELECT seqrelid::regclass AS name, seqcache FROM pg_sequence JOIN pg_class ON oid = seqrelid
            WHERE pg_has_role(relowner, 'USAGE') AND relpersistence <> 't' ORDER BY oid
        LOOP
            EXECUTE format('ALTER SEQUENCE %s CACHE %s', sequence.name, sequence.seqcache);
        END LOOP;
    END IF;
END
