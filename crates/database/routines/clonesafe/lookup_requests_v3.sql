-- Returns the committed requests; items holds their positions in the input, from 1. A response
-- of more than max_bytes is NULL.
--
-- The marker proves that a result is replicated, and that an empty result does not come from a
-- deposed primary. Without synchronous standbys, it would prove nothing about an empty result.
-- Unless miss_needs_barrier, the caller has a standby confirm an empty result instead.
CREATE OR REPLACE PROCEDURE clonesafe.lookup_requests_v3(
    INOUT marker bigint[], function_names text[], request_ids text[], max_bytes bigint,
    miss_needs_barrier boolean,
    filter_first_epoch bigint, filter_content_id uuid, match_keys integer[], match_epochs bigint[],
    INOUT items integer[] DEFAULT NULL, INOUT generations bigint[] DEFAULT NULL,
    INOUT version_ids bigint[] DEFAULT NULL, INOUT deadlines_ms bigint[] DEFAULT NULL,
    INOUT cold_starts boolean[] DEFAULT NULL, INOUT attempt_ids bigint[] DEFAULT NULL,
    INOUT fingerprints bytea[] DEFAULT NULL, INOUT canonical_fingerprints bytea[] DEFAULT NULL,
    INOUT encrypted_responses bytea[] DEFAULT NULL, INOUT callers text[] DEFAULT NULL,
    INOUT epochs bigint[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    request_epochs bigint[] := clonesafe.find_request_epochs(function_names, request_ids,
        clonesafe.list_unfiltered_epochs(filter_first_epoch, filter_content_id), match_keys, match_epochs);
BEGIN
    IF request_epochs IS NOT NULL THEN
        SELECT array_agg(index), array_agg(generation), array_agg(version_id),
            array_agg(deadline_unix_ms), array_agg(is_cold_start), array_agg(attempt_id),
            array_agg(fingerprint), array_agg(canonical_fingerprint), array_agg(caller), array_agg(epoch),
            array_agg(CASE WHEN octet_length(encrypted_response) <= max_bytes THEN encrypted_response END)
        INTO items, generations, version_ids, deadlines_ms, cold_starts, attempt_ids, fingerprints,
            canonical_fingerprints, callers, epochs, encrypted_responses
        FROM generate_subscripts(request_epochs, 1) AS index, LATERAL (
            SELECT * FROM clonesafe.unexpired_requests WHERE epoch = request_epochs[index]
                AND function_name = function_names[index] AND request_id = request_ids[index] OFFSET 0
        ) AS request;
    END IF;
    IF items IS NULL
        AND (NOT miss_needs_barrier OR current_setting('synchronous_standby_names') = '')
    THEN
        marker := NULL;
    ELSE
        CALL clonesafe.commit_with_marker(marker);
    END IF;
END $$;
