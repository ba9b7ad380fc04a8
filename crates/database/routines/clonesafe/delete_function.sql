-- It does not apply if a later command has published a version or changed the traffic. It keeps the
-- secrets and webhook endpoints that later commands have set, as it would have if it had arrived in order.
CREATE OR REPLACE PROCEDURE clonesafe.delete_function(
    INOUT marker bigint[], ticket bigint, name text, INOUT is_applied boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz := (
        SELECT started_at FROM clonesafe.tickets AS own WHERE own.ticket = delete_function.ticket);
BEGIN
    PERFORM clonesafe.lock_catalog();
    UPDATE clonesafe.functions
    SET is_deleted = true, is_paused = false, current_version_id = NULL, canary_version_id = NULL,
        canary_percent = 0, traffic_ticket = ticket, delete_ticket = ticket,
        pause_ticket = greatest(pause_ticket, ticket)
    WHERE function_name = name AND traffic_ticket <= ticket AND NOT EXISTS (
        SELECT FROM clonesafe.function_versions WHERE function_name = name AND version_id > ticket);
    is_applied := FOUND;
    IF is_applied THEN
        UPDATE clonesafe.function_versions SET state = 'deleted', retained_until = NULL
        WHERE function_name = name AND state = 'published';
        UPDATE clonesafe.secrets SET encrypted_value = NULL
        WHERE function_name = name AND encrypted_value IS NOT NULL
            AND NOT clonesafe.is_command_overtaken(
                format('secret/%s/%s', name, secret_name), start_time);
        DELETE FROM clonesafe.webhook_endpoints WHERE function_name = name AND NOT clonesafe.is_command_overtaken(
            format('webhook/%s/%s', name, endpoint_name) COLLATE "default", start_time);
        PERFORM clonesafe.record_command('deletion/' || name, start_time);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
