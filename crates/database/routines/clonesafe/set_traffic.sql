-- Sets the current version and ends the canary or, if percent is not NULL, sets the canary.
-- It also deletes the versions, apart from the newest 10, that have been inactive for 30 days and that no
-- message names. See record_version_uses for the messages of other cells.
--
-- Outcomes: applied, superseded, unavailable.
CREATE OR REPLACE PROCEDURE clonesafe.set_traffic(
    INOUT marker bigint[], ticket bigint, name text, target_version_id bigint,
    percent double precision, INOUT outcome text DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    stored clonesafe.functions;
BEGIN
    PERFORM clonesafe.lock_catalog();
    SELECT * INTO stored FROM clonesafe.functions WHERE function_name = name;
    outcome := CASE
        WHEN NOT EXISTS (
            SELECT FROM clonesafe.function_versions
            WHERE version_id = target_version_id AND function_name = name AND state = 'published'
        ) THEN 'unavailable'
        WHEN stored.traffic_ticket > ticket THEN 'superseded'
        WHEN percent IS NOT NULL AND stored.current_version_id = target_version_id THEN 'superseded'
        ELSE 'applied' END;
    IF outcome = 'applied' AND stored.traffic_ticket <> ticket THEN
        UPDATE clonesafe.function_versions SET last_active_at = now()
        WHERE version_id IN (stored.current_version_id, stored.canary_version_id);
        UPDATE clonesafe.function_versions
        SET retained_until = NULL, last_active_at = now(),
            has_been_current = has_been_current OR percent IS NULL
        WHERE version_id = target_version_id;
        UPDATE clonesafe.functions
        SET current_version_id =
                CASE WHEN percent IS NULL THEN target_version_id ELSE current_version_id END,
            canary_version_id = CASE WHEN percent IS NOT NULL THEN target_version_id END,
            canary_percent = coalesce(percent, 0), traffic_ticket = ticket
        WHERE function_name = name;
        UPDATE clonesafe.function_versions SET state = 'deleted'
        WHERE last_active_at < now() - interval '30 days' AND version_id = ANY (ARRAY(
            SELECT version_id FROM clonesafe.function_versions
            WHERE function_name = name AND state = 'published'
            ORDER BY version_number DESC OFFSET 10)
        ) AND version_number NOT IN (
            SELECT DISTINCT qualifier FROM clonesafe.messages
            WHERE function_name = name AND qualifier IS NOT NULL AND state <> 'cancelled');
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
