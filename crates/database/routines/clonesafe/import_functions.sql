-- The part of import_catalog for functions and versions. Each cell keeps its own retained_until, so that a
-- qualifier needs no other cell.
CREATE OR REPLACE PROCEDURE clonesafe.import_functions(catalog jsonb) LANGUAGE plpgsql AS $$
DECLARE
    serving_ids bigint[] := ARRAY(
        SELECT unnest(ARRAY[current_version_id, canary_version_id]) FROM clonesafe.functions);
    catalog_ids bigint[] := ARRAY(SELECT (jsonb_array_elements(catalog['versions'])->'version_id')::bigint);
BEGIN
    INSERT INTO clonesafe.function_versions AS stored
        (version_id, function_name, image_id, encoded_version, version_number, state, published_at)
    SELECT version_id, function_name, image_id, encoded_version, version_number, state, published_at
    FROM jsonb_populate_recordset(NULL::clonesafe.function_versions, catalog['versions'])
    ON CONFLICT (version_id) DO UPDATE SET state = excluded.state, retained_until = NULL
    WHERE stored.state <> excluded.state;
    DELETE FROM clonesafe.lost_versions WHERE version_id IN (SELECT unnest(catalog_ids));
    -- A restore of the catalog has lost these. The audit still needs their rows.
    WITH lost AS (
        UPDATE clonesafe.function_versions SET state = 'revoked', retained_until = NULL
        WHERE state <> 'revoked' AND version_id NOT IN (SELECT unnest(catalog_ids)) RETURNING version_id)
    INSERT INTO clonesafe.lost_versions TABLE lost ON CONFLICT DO NOTHING;
    -- Cell 0 issues the version IDs, so a restore of this cell has lost none.
    UPDATE clonesafe.history SET first_version_id = catalog['first_version_id']::bigint
    WHERE first_version_id <> catalog['first_version_id']::bigint;

    UPDATE clonesafe.placements AS own SET migration_count = other.migration_count
    FROM jsonb_populate_recordset(NULL::clonesafe.placements, catalog['placements']) AS other
    WHERE own.function_name = other.function_name AND own.migration_count IS DISTINCT FROM other.migration_count;

    DELETE FROM clonesafe.functions;
    INSERT INTO clonesafe.functions
    SELECT * FROM jsonb_populate_recordset(NULL::clonesafe.functions, catalog['functions']);
    -- As in set_traffic.
    UPDATE clonesafe.function_versions SET retained_until = NULL WHERE version_id = ANY (ARRAY(
        SELECT unnest(ARRAY[current_version_id, canary_version_id]) FROM clonesafe.functions
        EXCEPT SELECT unnest(serving_ids)));
END $$;
