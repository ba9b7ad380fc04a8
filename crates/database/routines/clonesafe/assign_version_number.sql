-- Returns the same number for the same version. The caller holds the catalog's lock.
CREATE OR REPLACE FUNCTION clonesafe.assign_version_number(new_version_id bigint, name text)
RETURNS integer LANGUAGE sql AS $$
    INSERT INTO clonesafe.version_numbers
    SELECT new_version_id, name,
        greatest(max(version_number) + 1, (SELECT first_version_number FROM clonesafe.history))
    FROM clonesafe.version_numbers WHERE function_name = name
    ON CONFLICT (version_id) DO NOTHING;
    SELECT version_number FROM clonesafe.version_numbers WHERE version_id = new_version_id;
$$;
