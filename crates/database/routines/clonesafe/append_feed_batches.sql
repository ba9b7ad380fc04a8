-- Copies a batch's committed entries of the functions in feed_names. Each request's entries stay consecutive.
CREATE OR REPLACE PROCEDURE clonesafe.append_feed_batches(
    feed_names text[], outcomes text[], function_names text[], item_request_ids text[], item_generations bigint[],
    entry_items integer[], indexes integer[], texts text[], commit_time timestamptz, commit_tick integer
) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.feed_batches (
        function_name, committed_at, retention_tick, entry_count, request_ids, entry_indexes, generations, entry_texts)
    SELECT name, commit_time, commit_tick, batch.* FROM unnest(feed_names) AS name, LATERAL (
        SELECT count(*), array_agg(item_request_ids[item]), array_agg(index), array_agg(item_generations[item]),
            array_agg(text)
        FROM unnest(entry_items, indexes, texts) AS entry (item, index, text)
        WHERE function_names[item] = name AND outcomes[item] = 'committed' AND index >= 0
        HAVING count(*) > 0
    ) AS batch WHERE name = ANY (function_names);
END $$;
