-- Replaces a ciphertext with another of the same value, unless the secret has changed.
CREATE OR REPLACE PROCEDURE clonesafe.replace_secret_ciphertext(
    INOUT marker bigint[], owner_name text, old_value bytea, new_value bytea
) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.secrets SET encrypted_value = new_value
    WHERE function_name = owner_name AND encrypted_value = old_value;
    CALL clonesafe.commit_with_marker(marker);
END $$;
