-- Until the first restore, generations follow the clock in microseconds. A restore starts at twice
-- that, from where they follow it at a hundredth of the rate. The next restore is therefore above them,
-- even if its clock is behind by most of the time since the previous one.
CREATE OR REPLACE FUNCTION clonesafe.allocate_generations(count integer, highest_seen bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    clock_generation bigint := clonesafe.add_cell_index((
        SELECT CASE WHEN history.first_generation = 0 THEN now_us
            ELSE history.first_generation + (now_us - restored_at_us) / 100 END
        FROM clonesafe.history, clonesafe.get_unix_time_us() AS now_us));
    first_generation bigint;
BEGIN
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.generations'), 0);
    first_generation := greatest(nextval('clonesafe.generations'), clock_generation);
    -- Such a value is from a lost history, in which other hosts have seen the values that follow it. That can
    -- be a restore, from which the operator has returned to this database.
    IF highest_seen >= first_generation THEN
        first_generation := clonesafe.skip_lost_values(highest_seen, 0, true, 1::bigint << 40);
    END IF;
    PERFORM setval('clonesafe.generations', first_generation + count - 1);
    -- Rolling back this block releases the lock now instead of after replication. It does not
    -- undo setval.
    RAISE SQLSTATE 'CS000';
EXCEPTION WHEN SQLSTATE 'CS000' THEN
    RETURN first_generation;
END $$;
