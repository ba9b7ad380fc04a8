-- Creates the role and the schema of a function that has none. It never adopts an existing role.
-- Sets the password of a role that has no credentials, including one that an administrator registered.
CREATE OR REPLACE PROCEDURE clonesafe.create_sql_function(
    INOUT marker bigint[], name text, new_role_name text, new_credentials bytea, secret_hash bytea,
    verifier text
) LANGUAGE plpgsql AS $$
DECLARE
    stored_role_name text;
BEGIN
    -- Concurrent grants on one schema fail with "tuple concurrently updated".
    PERFORM clonesafe.lock_catalog();
    INSERT INTO clonesafe.sql_functions (function_name, role_name)
    VALUES (name, new_role_name) ON CONFLICT (function_name) DO NOTHING;
    IF FOUND THEN
        EXECUTE format('CREATE ROLE %I LOGIN', new_role_name);
        -- Membership lets the runner create the schema and terminate the role's backends.
        EXECUTE format('GRANT %I TO CURRENT_USER', new_role_name);
        EXECUTE format('CREATE SCHEMA %1$I AUTHORIZATION %1$I', new_role_name);
        EXECUTE format('GRANT USAGE ON SCHEMA clonesafe_api TO %I', new_role_name);
        -- The messages of a function's errors can quote card numbers.
        IF has_parameter_privilege('log_min_messages', 'SET') THEN
            EXECUTE format('ALTER ROLE %I SET log_min_messages = fatal', new_role_name);
        END IF;
    END IF;
    UPDATE clonesafe.sql_functions
    SET encrypted_credentials = new_credentials, commit_secret_hash = secret_hash
    WHERE function_name = name AND encrypted_credentials IS NULL
    RETURNING role_name INTO stored_role_name;
    IF FOUND THEN
        -- A role may change its own password, so this needs no CREATEROLE.
        EXECUTE format('SET LOCAL ROLE %I', stored_role_name);
        EXECUTE format('ALTER ROLE CURRENT_USER PASSWORD %L', verifier);
        SET LOCAL role TO DEFAULT;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
