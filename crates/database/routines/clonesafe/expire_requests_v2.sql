-- Called by ledger nodes of release 0.2.0, which neither seal epochs nor gain from short ones.
CREATE OR REPLACE PROCEDURE clonesafe.expire_requests_v2(
    INOUT marker bigint[], max_rows integer, max_bytes bigint, min_period_s integer,
    INOUT deleted_count integer DEFAULT 0
) LANGUAGE plpgsql AS $$
DECLARE
    needs_sealing boolean;
BEGIN
    marker := NULL;
    CALL clonesafe.maintain_key_epochs(min_period_s, NULL, needs_sealing);
END $$;
