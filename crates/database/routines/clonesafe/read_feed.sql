-- Called by gateways of release 0.3.0. It holds the feed's lock while the server sends its result.
CREATE OR REPLACE FUNCTION clonesafe.read_feed(
    name text, after_position bigint, max_count bigint, max_bytes bigint
) RETURNS SETOF clonesafe.feed_batches LANGUAGE plpgsql AS $$
BEGIN
    CALL clonesafe.assign_feed_positions(name);
    RETURN QUERY SELECT * FROM clonesafe.read_feed_batches(name, after_position, max_count, max_bytes);
END $$;
