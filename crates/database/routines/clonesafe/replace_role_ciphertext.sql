-- Replaces a ciphertext with another of the same credentials, unless they have changed.
CREATE OR REPLACE PROCEDURE clonesafe.replace_role_ciphertext(
    INOUT marker bigint[], old_value bytea, new_value bytea
) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.sql_functions SET encrypted_credentials = new_value
    WHERE encrypted_credentials = old_value;
    CALL clonesafe.commit_with_marker(marker);
END $$;
