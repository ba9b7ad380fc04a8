CREATE OR REPLACE PROCEDURE clonesafe.revoke_credentials(INOUT marker bigint[], revoked_ids text[])
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.credential_revision SET revision = gen_random_uuid();
    UPDATE clonesafe.credentials SET is_revoked = true WHERE access_key_id = ANY (revoked_ids);
    CALL clonesafe.commit_with_marker(marker);
END $$;
