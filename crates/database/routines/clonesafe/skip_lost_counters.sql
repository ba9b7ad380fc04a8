-- Moves the counters and logs the restore. Returns the first generation, which takes effect together
-- with restored_at_us.
CREATE OR REPLACE FUNCTION clonesafe.skip_lost_counters(highest_known_generation bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    now_us bigint := clonesafe.get_unix_time_us();
    is_clock_behind boolean := now_us < (SELECT restored_at_us FROM clonesafe.history);
    generation bigint := clonesafe.skip_lost_values(
        greatest(clonesafe.allocate_generations(1, 0), clonesafe.add_cell_index(highest_known_generation)),
        clonesafe.add_cell_index(2 * now_us), is_clock_behind, 1::bigint << 40);
BEGIN
    PERFORM clonesafe.lock_catalog();
    UPDATE clonesafe.history SET
        -- Hosts cache images by version ID.
        first_version_id = setval('clonesafe.version_ids', clonesafe.skip_lost_values(
            nextval('clonesafe.version_ids'), now_us / 1000, is_clock_behind, 1 << 20)),
        -- Seconds since 2026, which fit an integer.
        first_version_number = clonesafe.skip_lost_values(
            greatest(first_version_number - 1, (SELECT max(version_number) FROM clonesafe.version_numbers)),
            now_us / 1000000 - 1767225600, is_clock_behind, 1 << 10);
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.events'), 0);
    INSERT INTO clonesafe.events (event_id, call_id, event)
    SELECT clonesafe.skip_lost_values(coalesce(max(event_id), 0), now_us / 1000, is_clock_behind, 1 << 20),
        generation, json_build_object('action', 'restore', 'outcome', 'succeeded',
            'details', json_build_object('last_restored_event_id', max(event_id)))
    FROM clonesafe.events;
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.generations'), 0);
    PERFORM setval('clonesafe.generations', greatest(nextval('clonesafe.generations'), generation));
    RETURN generation;
END $$;
