-- Deletes the expired values in the next 16 pages. call_index counts the calls of this tick, and
-- has_more tells whether it needs another for a sweep to take a quarter of the retention period.
CREATE OR REPLACE PROCEDURE clonesafe.expire_unique_values(
    call_index integer, INOUT has_more boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    page_count bigint :=
        pg_relation_size('clonesafe.unique_values') / current_setting('block_size')::integer;
    first_page bigint := (SELECT last_value FROM clonesafe.unique_values_sweep);
    tick integer := clonesafe.get_retention_tick();
    state clonesafe.retention;
    last_due_tick integer;
BEGIN
    has_more := false;
    IF page_count = 0 THEN
        RETURN;
    END IF;
    -- A lost deletion is repeated by the next sweep.
    SET LOCAL synchronous_commit = off;
    -- The lock orders the deletion with set_retention_period_in_order.
    SELECT * INTO state FROM clonesafe.retention FOR SHARE;
    -- A value outlasts its request, so that the audit finds no repeat that the commit accepted.
    last_due_tick := least(tick - state.period_s - 10, (
        SELECT min(retention_tick) - 1 FROM clonesafe.requests
        WHERE retention_tick >= state.expired_tick));
    DELETE FROM clonesafe.unique_values WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM clonesafe.unique_values
        WHERE ctid >= format('(%s,0)', first_page)::tid AND ctid < format('(%s,0)', first_page + 16)::tid
            AND retention_tick <= last_due_tick
        FOR UPDATE SKIP LOCKED));
    PERFORM setval('clonesafe.unique_values_sweep',
        CASE WHEN first_page + 16 < page_count THEN first_page + 16 ELSE 0 END);
    has_more := 16 * (call_index + 1::bigint) * (state.period_s / 4) < page_count;
    COMMIT;
END $$;
