-- Called by gateways of release 0.2.0, whose credentials have no caller.
CREATE OR REPLACE PROCEDURE clonesafe.create_credential(
    INOUT marker bigint[], new_id text, new_name text, new_scopes text[], new_functions text[],
    new_secret bytea, new_expiry_ms bigint, max_count bigint, INOUT is_created boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    CALL clonesafe.create_credential_v2(
        marker, new_id, new_name, new_scopes, new_functions, new_secret, new_expiry_ms, NULL, false,
        max_count, is_created);
END $$;
