-- Precedes a read, so that no lock is held while the server sends entries to a gateway. The marker keeps a
-- failover from losing the positions in between, after which the read would find no entry.
CREATE OR REPLACE PROCEDURE clonesafe.commit_feed_positions(INOUT marker bigint[], name text) LANGUAGE plpgsql AS $$
BEGIN
    CALL clonesafe.assign_feed_positions(name);
    COMMIT;
    CALL clonesafe.commit_with_marker(marker);
END $$;
