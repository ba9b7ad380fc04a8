-- Refuses nodes of release 0.1.0, which call this on each new connection and in each poll. A running
-- one, which has a commit, treats an error as an outage and keeps its connections. Only is_lost closes them.
CREATE OR REPLACE PROCEDURE clonesafe.check_history(
    writer_ids bigint[], sequences bigint[], INOUT restored_at_us bigint,
    INOUT is_lost boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    is_lost := true;
    IF 0 = ALL (sequences) THEN
        RAISE insufficient_privilege USING
            MESSAGE = 'this database has been upgraded and refuses release 0.1.0; upgrade this node';
    END IF;
END $$;
