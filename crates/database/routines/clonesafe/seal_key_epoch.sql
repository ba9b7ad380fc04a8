-- Writes the next filter page of the oldest unsealed epoch, with at most max_keys keys. The request keys
-- come first, then the unique values. Expired keys are included, because a restore can undo their expiry.
CREATE OR REPLACE PROCEDURE clonesafe.seal_key_epoch(max_keys integer, INOUT has_written boolean DEFAULT NULL)
LANGUAGE plpgsql AS $$
DECLARE
    closed clonesafe.key_epochs;
    page clonesafe.filter_pages;
    request_keys text[] := '{}';
    value_hashes uuid[];
    last_key text;
    is_last_page boolean;
BEGIN
    -- A lost page is written again.
    SET LOCAL synchronous_commit = off;
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.retention'), 0);
    SELECT * INTO closed FROM clonesafe.key_epochs WHERE page_count IS NULL ORDER BY epoch LIMIT 1;
    has_written := closed.content_id IS NOT NULL;
    IF NOT has_written THEN
        RETURN;
    END IF;
    SELECT epoch, page_index + 1, last_function_name, last_request_id, last_hash INTO page
    FROM clonesafe.filter_pages WHERE epoch = closed.epoch ORDER BY page_index DESC LIMIT 1;
    IF NOT FOUND THEN
        SELECT closed.epoch, 0, '', '' INTO page;
    END IF;

    IF page.last_hash IS NULL THEN
        request_keys := ARRAY(
            SELECT function_name || ' ' || request_id FROM (
                SELECT 0::bigint AS epoch, * FROM clonesafe.legacy_requests UNION ALL TABLE clonesafe.epoch_requests
            ) AS stored
            WHERE epoch = closed.epoch
                AND (function_name, request_id) > (page.last_function_name, page.last_request_id)
            ORDER BY function_name, request_id LIMIT max_keys);
        last_key := request_keys[cardinality(request_keys)];
        page.last_function_name := coalesce(split_part(last_key, ' ', 1), page.last_function_name);
        page.last_request_id := coalesce(split_part(last_key, ' ', 2), page.last_request_id);
    END IF;
    value_hashes := ARRAY(
        SELECT hash FROM (
            SELECT 0::bigint AS epoch, * FROM clonesafe.legacy_values UNION ALL TABLE clonesafe.epoch_values
        ) AS stored
        WHERE epoch = closed.epoch AND hash IS DISTINCT FROM page.last_hash
            AND hash >= coalesce(page.last_hash, '00000000000000000000000000000000')
        ORDER BY hash LIMIT max_keys - cardinality(request_keys));
    page.last_hash := coalesce(value_hashes[cardinality(value_hashes)], page.last_hash);

    -- crates/ledger/src/key_filter/mod.rs computes the same short hashes.
    page.short_hashes := coalesce(string_agg(short_hash, ''), '') FROM (
        SELECT substr(sha256(convert_to(unnest(request_keys), 'UTF8')), 27)
        UNION ALL SELECT substr(uuid_send(unnest(value_hashes)), 11)
    ) AS key (short_hash);
    is_last_page := cardinality(request_keys) + cardinality(value_hashes) < max_keys;
    page.checksum := sha256(
        uuid_send(closed.content_id) || int4send(page.page_index) || boolsend(is_last_page) || page.short_hashes);
    INSERT INTO clonesafe.filter_pages SELECT page.*;
    IF is_last_page THEN
        UPDATE clonesafe.key_epochs SET page_count = page.page_index + 1 WHERE epoch = closed.epoch;
    END IF;
    COMMIT;
END $$;
