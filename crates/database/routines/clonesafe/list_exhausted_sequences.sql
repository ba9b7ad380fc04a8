-- Returns the sequences that await the operator's setval after a restore.
CREATE OR REPLACE FUNCTION clonesafe.list_exhausted_sequences() RETURNS text[]
LANGUAGE plpgsql SET lock_timeout = '10ms' SET search_path = pg_catalog AS $$
BEGIN
    RETURN ARRAY(
        SELECT sequence_id::text FROM clonesafe.restored_sequences JOIN pg_sequence ON seqrelid = sequence_id
        WHERE CASE WHEN has_sequence_privilege(seqrelid, 'SELECT, USAGE')
            THEN pg_sequence_last_value(sequence_id) = CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END END);
-- A function's migration can hold the lock of one, and must not delay a status.
EXCEPTION WHEN lock_not_available THEN
    RETURN '{}';
END $$;
