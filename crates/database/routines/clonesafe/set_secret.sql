-- Deletes the secret if new_value is NULL. new_version is NULL if there is nothing to delete, or if
-- the function already has max_count other secrets.
CREATE OR REPLACE PROCEDURE clonesafe.set_secret(
    INOUT marker bigint[], new_call_id bigint, owner_name text, name text, new_value bytea,
    max_count integer, INOUT new_version integer DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    live_names text[];
BEGIN
    PERFORM clonesafe.lock_catalog();
    SELECT version INTO new_version FROM clonesafe.secrets
    WHERE function_name = owner_name AND secret_name = name AND call_id = new_call_id;
    live_names := ARRAY(
        SELECT secret_name FROM clonesafe.secrets
        WHERE function_name = owner_name AND encrypted_value IS NOT NULL);
    IF new_version IS NULL AND (
        name = ANY (live_names) OR new_value IS NOT NULL AND cardinality(live_names) < max_count
    ) THEN
        UPDATE clonesafe.secrets SET encrypted_value = NULL
        WHERE function_name = owner_name AND secret_name = name AND encrypted_value IS NOT NULL;
        INSERT INTO clonesafe.secrets
        SELECT owner_name, name, coalesce(max(version), 0) + 1, new_value, new_call_id
        FROM clonesafe.secrets WHERE function_name = owner_name AND secret_name = name
        RETURNING version INTO new_version;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
