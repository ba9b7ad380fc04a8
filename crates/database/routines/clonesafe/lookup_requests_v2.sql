-- Called by ledger nodes of release 0.2.0, which replay a response to any caller.
CREATE OR REPLACE PROCEDURE clonesafe.lookup_requests_v2(
    INOUT marker bigint[], function_names text[], request_ids text[], max_bytes bigint,
    INOUT items integer[] DEFAULT NULL, INOUT generations bigint[] DEFAULT NULL,
    INOUT version_ids bigint[] DEFAULT NULL, INOUT deadlines_ms bigint[] DEFAULT NULL,
    INOUT cold_starts boolean[] DEFAULT NULL, INOUT attempt_ids bigint[] DEFAULT NULL,
    INOUT fingerprints bytea[] DEFAULT NULL, INOUT canonical_fingerprints bytea[] DEFAULT NULL,
    INOUT encrypted_responses bytea[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    callers text[];
    epochs bigint[];
BEGIN
    CALL clonesafe.lookup_requests_v3(
        marker, function_names, request_ids, max_bytes, true, NULL, NULL, NULL, NULL,
        items, generations, version_ids, deadlines_ms,
        cold_starts, attempt_ids, fingerprints, canonical_fingerprints, encrypted_responses, callers, epochs);
END $$;
