-- Revokes the host's slots if its lease has expired.
CREATE OR REPLACE PROCEDURE clonesafe.expire_host(
    INOUT marker bigint[], target_host_id text, INOUT is_revoked boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    host clonesafe.hosts := clonesafe.lock_host(target_host_id);
BEGIN
    is_revoked := coalesce(isfinite(host.expires_at) AND host.expires_at <= clock_timestamp(), false);
    IF is_revoked THEN
        PERFORM clonesafe.revoke_host(target_host_id);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
