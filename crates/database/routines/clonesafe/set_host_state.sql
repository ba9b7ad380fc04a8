-- outcome is new_state, or the cause of the refusal. Revoking and removing fence the host's
-- workers in this transaction. Revoking also revokes its join token, which it may have kept.
CREATE OR REPLACE PROCEDURE clonesafe.set_host_state(
    INOUT marker bigint[], target_host_id text, new_state text, INOUT outcome text DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    CALL clonesafe.set_host_state_in_order(marker, target_host_id, new_state, NULL, outcome);
END $$;
