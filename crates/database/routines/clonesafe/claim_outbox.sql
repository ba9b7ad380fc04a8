-- Called by gateways of release 0.3.0.
CREATE OR REPLACE PROCEDURE clonesafe.claim_outbox(
    INOUT marker bigint[], max_count integer, max_bytes bigint,
    INOUT outbox_ids bigint[] DEFAULT NULL, INOUT message_ids bigint[] DEFAULT NULL,
    INOUT kinds text[] DEFAULT NULL, INOUT function_names text[] DEFAULT NULL,
    INOUT request_ids text[] DEFAULT NULL, INOUT delays_s integer[] DEFAULT NULL,
    INOUT callers text[] DEFAULT NULL, INOUT encrypted_payloads bytea[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    source_request_ids text[];
    source_indexes integer[];
    source_counts integer[];
    source_origins text[];
    is_after_restore boolean[];
    is_suspended boolean[];
    encrypted_source_paths bytea[];
    encrypted_steps bytea[];
BEGIN
    CALL clonesafe.claim_outbox_v2(
        marker, max_count, max_bytes, false, outbox_ids, message_ids, kinds, function_names, request_ids, delays_s,
        callers, encrypted_payloads, source_request_ids, source_indexes, source_counts, source_origins,
        is_after_restore, is_suspended, encrypted_source_paths, encrypted_steps);
END $$;
