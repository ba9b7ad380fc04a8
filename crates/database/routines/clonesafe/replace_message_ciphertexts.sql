-- The items are ordered by key, as in every transaction that locks several messages.
CREATE OR REPLACE PROCEDURE clonesafe.replace_message_ciphertexts(
    INOUT marker bigint[], function_names text[], request_ids text[], message_ids bigint[],
    fingerprints bytea[], canonical_fingerprints bytea[], encrypted_payloads bytea[]
) LANGUAGE plpgsql AS $$
BEGIN
    FOR index IN 1..cardinality(request_ids) LOOP
        UPDATE clonesafe.messages SET fingerprint = fingerprints[index],
            canonical_fingerprint = canonical_fingerprints[index], encrypted_payload = encrypted_payloads[index]
        WHERE function_name = function_names[index] AND request_id = request_ids[index]
            AND message_id = message_ids[index] AND encrypted_payload IS NOT NULL;
    END LOOP;
    CALL clonesafe.commit_with_marker(marker);
END $$;
