-- Hosts have renewed their certificates since the backup. Each that was valid then gets the time that it
-- had left, and at least a week. TLS still checks the certificate's own expiry.
CREATE OR REPLACE FUNCTION clonesafe.extend_host_certificates() RETURNS void LANGUAGE sql AS $$
    UPDATE clonesafe.host_keys
    SET certificate_expires_at = greatest(certificate_expires_at,
        now() + greatest(interval '7 days', certificate_expires_at - backup.time))
    FROM (SELECT greatest(
        (SELECT max(state_changed_at) FROM clonesafe.host_keys),
        (SELECT max(expires_at) - interval '1 minute' FROM clonesafe.hosts WHERE isfinite(expires_at))
    ) AS time) AS backup
    WHERE state IN ('active', 'drained') AND certificate_expires_at > backup.time;
$$;
