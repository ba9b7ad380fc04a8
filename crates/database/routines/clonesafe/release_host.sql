CREATE OR REPLACE PROCEDURE clonesafe.release_host(
    INOUT marker bigint[], target_host_id text, target_epoch bigint
) LANGUAGE plpgsql AS $$
BEGIN
    IF (clonesafe.lock_host(target_host_id)).epoch = target_epoch THEN
        PERFORM clonesafe.revoke_host(target_host_id);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
