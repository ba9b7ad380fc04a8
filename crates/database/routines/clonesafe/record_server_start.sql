-- Precedes a process's use of a primary. Returns that server's number.
CREATE OR REPLACE PROCEDURE clonesafe.record_server_start(INOUT current_number bigint DEFAULT NULL)
LANGUAGE plpgsql AS $$
BEGIN
    -- A deposed primary has no standby to wait for.
    SET LOCAL synchronous_commit = local;
    UPDATE clonesafe.current_server
    SET server_number = server_number + 1, started_at = pg_postmaster_start_time()
    WHERE started_at IS DISTINCT FROM pg_postmaster_start_time()
    RETURNING server_number INTO current_number;
    IF FOUND THEN
        WITH present (row_time) AS (
            SELECT announced_at FROM clonesafe.service_addresses
            UNION SELECT expires_at FROM clonesafe.hosts
        ), deleted AS (
            DELETE FROM clonesafe.inherited_times WHERE inherited_time NOT IN (TABLE present)
        )
        INSERT INTO clonesafe.inherited_times SELECT row_time, current_number FROM present
        ON CONFLICT DO NOTHING;
    END IF;
    SELECT server_number INTO current_number FROM clonesafe.current_server;
    COMMIT;
END $$;
