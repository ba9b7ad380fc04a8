-- Returns the epoch of each stored request, at the request's index, or NULL if none is stored. It searches
-- searched_epochs for every request, and match_epochs[N] for the request whose index is match_keys[N].
CREATE OR REPLACE FUNCTION clonesafe.find_request_epochs(
    function_names text[], request_ids text[], searched_epochs bigint[],
    match_keys integer[], match_epochs bigint[]
) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
    searched_epoch bigint;
    item integer;
    request_epochs bigint[];
BEGIN
    FOREACH searched_epoch IN ARRAY searched_epochs LOOP
        -- Nearly every search finds nothing, and a statement starts in half the time without the view.
        CONTINUE WHEN searched_epoch > 0 AND NOT EXISTS (
            SELECT FROM (SELECT unnest(function_names), unnest(request_ids)) AS key (name, id), LATERAL (
                SELECT FROM clonesafe.epoch_requests
                WHERE epoch = searched_epoch AND function_name = name AND request_id = id OFFSET 0) AS found);
        FOR item IN
            SELECT index FROM generate_subscripts(request_ids, 1) AS index WHERE (
                SELECT true FROM clonesafe.unexpired_requests WHERE epoch = searched_epoch
                    AND function_name = function_names[index] AND request_id = request_ids[index])
        LOOP
            request_epochs[item] := searched_epoch;
        END LOOP;
    END LOOP;
    FOR index IN 1..coalesce(cardinality(match_keys), 0) LOOP
        item := match_keys[index];
        CONTINUE WHEN item > cardinality(request_ids);
        PERFORM FROM clonesafe.unexpired_requests WHERE epoch = match_epochs[index]
            AND function_name = function_names[item] AND request_id = request_ids[item];
        IF FOUND THEN
            request_epochs[item] := match_epochs[index];
        END IF;
    END LOOP;
    RETURN request_epochs;
END $$;
