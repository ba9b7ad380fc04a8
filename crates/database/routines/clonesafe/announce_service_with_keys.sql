-- Only a node of release 0.2.0 omits own_zone.
CREATE OR REPLACE PROCEDURE clonesafe.announce_service_with_keys(
    INOUT marker bigint[], own_service integer, own_address text, own_version integer,
    expiry_ms bigint, own_key_ids bytea[], own_zone text DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    no_marker bigint[];
BEGIN
    IF own_zone IS NULL THEN
        CALL clonesafe.refuse_release_without_cells();
    END IF;
    CALL clonesafe.announce_service(no_marker, own_service, own_address, own_version, expiry_ms);
    UPDATE clonesafe.service_addresses SET root_key_ids = own_key_ids, zone = coalesce(own_zone, ''),
        -- Both are NULL for a Unix socket.
        is_on_primary_machine = inet_client_addr() IS NOT DISTINCT FROM inet_server_addr()
    WHERE service = own_service AND address = own_address;
    CALL clonesafe.commit_with_marker(marker);
END $$;
