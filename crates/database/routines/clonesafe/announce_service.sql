-- An address is dropped only while another node of its service announces itself, so an outage of
-- the database or of a whole service drops none for long.
CREATE OR REPLACE PROCEDURE clonesafe.announce_service(
    INOUT marker bigint[], own_service integer, own_address text, own_version integer,
    expiry_ms bigint
) LANGUAGE plpgsql AS $$
DECLARE
    previous_time timestamptz := (
        SELECT announced_at FROM clonesafe.service_addresses
        WHERE service = own_service AND address = own_address);
BEGIN
    INSERT INTO clonesafe.service_addresses
    VALUES (own_service, own_address, own_version, clock_timestamp())
    ON CONFLICT (service, address) DO UPDATE
    SET authority_version = excluded.authority_version, announced_at = excluded.announced_at;
    DELETE FROM clonesafe.service_addresses WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM clonesafe.service_addresses
        WHERE service = own_service
            AND announced_at < least(previous_time, clock_timestamp()) - expiry_ms * interval '1 ms'
            AND previous_time IS NOT NULL
        FOR UPDATE SKIP LOCKED));
    CALL clonesafe.commit_with_marker(marker);
END $$;
