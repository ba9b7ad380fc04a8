CREATE OR REPLACE PROCEDURE clonesafe.revoke_join_token(
    INOUT marker bigint[], target_token_id text, INOUT is_found boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.join_tokens SET is_revoked = true WHERE token_id = target_token_id;
    is_found := FOUND;
    CALL clonesafe.commit_with_marker(marker);
END $$;
