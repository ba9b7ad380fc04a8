-- The responses of version_ids[N] are kept for periods_s[N]. For each period, this erases those of the oldest
-- due tick. has_backlog tells whether another tick may be due.
CREATE OR REPLACE PROCEDURE clonesafe.erase_due_responses(
    version_ids bigint[], periods_s bigint[], INOUT has_backlog boolean DEFAULT false
) LANGUAGE plpgsql AS $$
DECLARE
    tick integer;
    transaction_ids text[];
    period record;
    next_tick integer;
BEGIN
    -- A lost erasure loses its position too, and is repeated.
    SET LOCAL synchronous_commit = off;
    PERFORM FROM clonesafe.commit_horizon FOR UPDATE SKIP LOCKED;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    -- A commit takes this lock before it reads its tick, and holds it until its rows are visible.
    tick := clonesafe.get_retention_tick();
    transaction_ids := ARRAY(
        SELECT virtualtransaction FROM pg_locks
        WHERE relation = 'clonesafe.key_epochs'::regclass AND mode = 'RowShareLock');
    UPDATE clonesafe.commit_horizon
    SET complete_tick = pending_tick, pending_tick = tick - 1, pending_transaction_ids = transaction_ids
    WHERE NOT pending_transaction_ids && transaction_ids;

    FOR period IN
        SELECT array_agg(version_id) AS version_ids, min(erased_tick) AS erased_tick,
            least(min(complete_tick), tick - period_s - 1) AS due_tick
        FROM unnest(version_ids, periods_s) AS version (version_id, period_s)
            JOIN clonesafe.erasure_positions USING (version_id), clonesafe.commit_horizon
        GROUP BY period_s
    LOOP
        CONTINUE WHEN period.erased_tick >= period.due_tick;
        next_tick := least(period.due_tick, (
            SELECT retention_tick FROM clonesafe.epoch_requests
            WHERE retention_tick > period.erased_tick ORDER BY retention_tick LIMIT 1));
        UPDATE clonesafe.epoch_requests SET encrypted_response = ''
        WHERE retention_tick = next_tick AND version_id = ANY (period.version_ids)
            AND NOT clonesafe.is_response_erased(encrypted_response);
        UPDATE clonesafe.erasure_positions SET erased_tick = next_tick
        WHERE version_id = ANY (period.version_ids) AND erased_tick < next_tick;
        has_backlog := has_backlog OR next_tick < period.due_tick;
    END LOOP;
    COMMIT;
END $$;
