-- Applies staged cancellations. The caller must then cancel each element of lost_ids, which belongs to the key whose
-- index is the same element of lost_items.
CREATE OR REPLACE PROCEDURE clonesafe.apply_cancellations(
    INOUT marker bigint[], function_names text[], request_ids text[],
    INOUT lost_items integer[] DEFAULT '{}', INOUT lost_ids text[] DEFAULT '{}'
) LANGUAGE plpgsql AS $$
DECLARE
    no_marker bigint[];
    is_found boolean := false;
    linked_ids text[];
BEGIN
    CALL clonesafe.cancel_messages(no_marker, function_names, request_ids, true, is_found);
    IF EXISTS (SELECT FROM clonesafe.cell) THEN
        FOR index IN 1..cardinality(request_ids) LOOP
            UPDATE clonesafe.messages SET has_staged_cancellation = true
            WHERE function_name = function_names[index] AND request_id = request_ids[index] AND conflict_id = 0
            RETURNING lost_request_ids INTO linked_ids;
            CONTINUE WHEN linked_ids IS NULL;
            DELETE FROM clonesafe.forwarded_messages
            WHERE function_name = function_names[index] AND request_id = ANY (linked_ids) AND is_adopted;
            lost_items := lost_items || array_fill(index - 1, ARRAY[cardinality(linked_ids)]);
            lost_ids := lost_ids || linked_ids;
        END LOOP;
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
