-- Adds one gateway's requests to a rule, and applies it. A rollback keeps traffic_ticket, so it overtakes no command.
CREATE OR REPLACE PROCEDURE clonesafe.report_canary_requests(
    INOUT marker bigint[], rule_ticket bigint, reporter_id bigint, success_totals bigint[],
    canary_hashes bigint[], current_hashes bigint[], INOUT has_rolled_back boolean DEFAULT false
) LANGUAGE plpgsql AS $$
DECLARE
    min_request_count CONSTANT integer := 100;
    min_error_count CONSTANT integer := 5;
    max_hash_count CONSTANT integer := 10000;
    stored clonesafe.canary_rules;
BEGIN
    PERFORM clonesafe.lock_catalog();
    SELECT canary_rules.* INTO stored FROM clonesafe.canary_rules JOIN clonesafe.functions USING (function_name)
    WHERE ticket = rule_ticket AND traffic_ticket = ticket AND canary_version_id IS NOT NULL AND state = 'observing';
    IF NOT FOUND THEN
        CALL clonesafe.commit_with_marker(marker);
        RETURN;
    END IF;
    canary_hashes := ARRAY(SELECT unnest(canary_hashes) EXCEPT SELECT unnest(stored.error_hashes));
    current_hashes := ARRAY(SELECT unnest(current_hashes) EXCEPT SELECT unnest(stored.error_hashes));
    stored.success_counts[reporter_id::text] :=
        greatest(stored.success_counts[reporter_id::text], to_jsonb(success_totals));
    UPDATE clonesafe.canary_rules
    SET success_counts = stored.success_counts,
        error_hashes = (canary_hashes || current_hashes || error_hashes)[:max_hash_count],
        canary_error_count = canary_error_count + cardinality(canary_hashes),
        current_error_count = current_error_count + cardinality(current_hashes),
        (canary_request_count, current_request_count) = (
            SELECT sum(value[0]::bigint) + canary_error_count + cardinality(canary_hashes),
                sum(value[1]::bigint) + current_error_count + cardinality(current_hashes)
            FROM jsonb_each(stored.success_counts))
    WHERE ticket = rule_ticket RETURNING * INTO stored;

    has_rolled_back := stored.canary_request_count >= min_request_count
        AND stored.canary_error_count >= min_error_count
        AND 100.0 * stored.canary_error_count / greatest(stored.canary_request_count, 1)
            > 100.0 * stored.current_error_count / greatest(stored.current_request_count, 1)
                + stored.max_error_increase;
    UPDATE clonesafe.canary_rules
    SET error_hashes = '{}', success_counts = '{}', state = CASE
        WHEN has_rolled_back THEN 'rolled_back'
        WHEN canary_request_count < min_request_count THEN 'too_few_requests'
        ELSE 'passed' END
    WHERE ticket = rule_ticket AND (has_rolled_back OR ends_at <= now());
    IF NOT has_rolled_back THEN
        CALL clonesafe.commit_with_marker(marker);
        RETURN;
    END IF;
    UPDATE clonesafe.functions SET canary_version_id = NULL, canary_percent = 0
    WHERE function_name = stored.function_name;
    DECLARE
        event_id bigint;
        event text := json_build_object(
            'action', 'roll_back_canary', 'outcome', 'succeeded', 'details', json_build_object(
                'function', stored.function_name, 'version', stored.version_number,
                'canary_request_count', stored.canary_request_count,
                'canary_error_count', stored.canary_error_count,
                'current_request_count', stored.current_request_count,
                'current_error_count', stored.current_error_count));
    BEGIN
        -- It commits the event together with the rollback.
        CALL clonesafe.append_event(marker, reporter_id, event, event_id);
    END;
END $$;
