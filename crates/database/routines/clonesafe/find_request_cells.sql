-- Returns the index of each request's cell. The bucket is that of compute_bucket in protocol/src/cells.rs.
-- A function with conflicting placements gets -2, which is neither a cell nor the -1 of an outdated one.
CREATE OR REPLACE FUNCTION clonesafe.find_request_cells(function_names text[], request_ids text[])
RETURNS integer[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(
        SELECT coalesce(
            (SELECT -2 FROM clonesafe.placement_conflicts WHERE function_name = name AND is_confirmed),
            (SELECT cell_index FROM clonesafe.placements WHERE function_name = name),
            (SELECT cell_index FROM clonesafe.buckets WHERE bucket = (
                'x' || encode(substr(sha256(convert_to(name || '/' || id, 'UTF8')), 1, 2), 'hex'))::bit(12)::integer),
            0)
        FROM unnest(function_names, request_ids) AS request (name, id));
END $$;
