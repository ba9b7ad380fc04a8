-- Stores nothing if a valid credential has the name, or if max_count are valid.
CREATE OR REPLACE PROCEDURE clonesafe.create_credential_v2(
    INOUT marker bigint[], new_id text, new_name text, new_scopes text[], new_functions text[],
    new_secret bytea, new_expiry_ms bigint, new_caller text, new_trusts_invocation_ids boolean,
    max_count bigint, INOUT is_created boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    now_ms bigint := clonesafe.get_unix_time_us() / 1000;
BEGIN
    UPDATE clonesafe.credential_revision SET revision = gen_random_uuid();
    INSERT INTO clonesafe.credentials (
        access_key_id, name, scopes, function_names, encrypted_secret, expires_at_unix_ms, caller,
        trusts_invocation_ids)
    SELECT new_id, new_name, new_scopes, new_functions, new_secret, new_expiry_ms, new_caller,
        new_trusts_invocation_ids
    FROM clonesafe.credentials WHERE expires_at_unix_ms > now_ms AND NOT is_revoked
    HAVING count(*) < max_count AND bool_or(name = new_name) IS NOT TRUE
    ON CONFLICT DO NOTHING;
    is_created := EXISTS (SELECT FROM clonesafe.credentials WHERE access_key_id = new_id);
    CALL clonesafe.commit_with_marker(marker);
END $$;
