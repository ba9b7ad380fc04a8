CREATE OR REPLACE PROCEDURE clonesafe.replace_credential_ciphertext(
    INOUT marker bigint[], changed_id text, new_secret bytea
) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.credentials SET encrypted_secret = new_secret WHERE access_key_id = changed_id;
    CALL clonesafe.commit_with_marker(marker);
END $$;
