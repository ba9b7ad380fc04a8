-- Called by gateways of release 0.3.0.
CREATE OR REPLACE PROCEDURE clonesafe.enqueue_messages(
    INOUT marker bigint[], gateway_time timestamptz, first_epoch bigint,
    function_names text[], request_ids text[], conflict_ids bigint[], message_ids bigint[],
    delays_s integer[], qualifiers integer[], callers text[],
    fingerprints bytea[], canonical_fingerprints bytea[], encrypted_payloads bytea[],
    INOUT stored_message_ids bigint[] DEFAULT NULL, INOUT stored_callers text[] DEFAULT NULL,
    INOUT stored_fingerprints bytea[] DEFAULT NULL, INOUT stored_canonical_fingerprints bytea[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    CALL clonesafe.enqueue_messages_v2(
        marker, gateway_time, first_epoch, function_names, request_ids, conflict_ids, message_ids, delays_s,
        qualifiers, callers, fingerprints, canonical_fingerprints, encrypted_payloads,
        NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL,
        stored_message_ids, stored_callers, stored_fingerprints, stored_canonical_fingerprints);
END $$;
