-- Records the version that the host has saved, and the expiry of a certificate that is about to be
-- signed, if any. outcome is the host's state, or NULL for an unknown key or an expired certificate.
CREATE OR REPLACE PROCEDURE clonesafe.record_host_certificate(
    INOUT marker bigint[], caller_key bytea, saved_version integer, new_expiry timestamptz,
    INOUT outcome text DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.host_keys
    SET authority_version = greatest(authority_version, saved_version),
        certificate_expires_at = greatest(certificate_expires_at, new_expiry)
    WHERE public_key = caller_key AND state IN ('active', 'drained')
        AND certificate_expires_at > clock_timestamp();
    SELECT state INTO outcome FROM clonesafe.host_keys WHERE public_key = caller_key
        AND (certificate_expires_at > clock_timestamp() OR state IN ('revoked', 'removed'));
    CALL clonesafe.commit_with_marker(marker);
END $$;
