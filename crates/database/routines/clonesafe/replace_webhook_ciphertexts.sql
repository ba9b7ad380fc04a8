-- A secret's value never changes, so each ciphertext is replaced with another of the same value.
CREATE OR REPLACE PROCEDURE clonesafe.replace_webhook_ciphertexts(
    INOUT marker bigint[], function_names text[], endpoint_names text[], tickets bigint[], encrypted_secrets bytea[]
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_catalog();
    FOR index IN 1..cardinality(tickets) LOOP
        UPDATE clonesafe.webhook_secrets SET encrypted_secret = encrypted_secrets[index]
        WHERE function_name = function_names[index] AND endpoint_name = endpoint_names[index]
            AND ticket = tickets[index];
    END LOOP;
    CALL clonesafe.commit_with_marker(marker);
END $$;
