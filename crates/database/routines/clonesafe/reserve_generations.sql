-- Returns the first of `count` generations that only the caller may grant. A resent call gets others.
-- highest_seen must be a value that was allocated: a higher one indicates a lost history.
CREATE OR REPLACE PROCEDURE clonesafe.reserve_generations(
    INOUT marker bigint[], count integer, highest_seen bigint,
    INOUT first_generation bigint DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    first_generation := clonesafe.allocate_generations(count, highest_seen);
    CALL clonesafe.commit_with_marker(marker);
END $$;
