-- set_secret, unless a later command for the same secret has its ticket, or a later command has
-- deleted the function.
CREATE OR REPLACE PROCEDURE clonesafe.set_secret_with_ticket(
    INOUT marker bigint[], own_ticket bigint, new_call_id bigint, owner_name text, name text,
    new_value bytea, max_count integer, INOUT new_version integer DEFAULT NULL,
    INOUT is_superseded boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    no_marker bigint[];
    start_time timestamptz := (SELECT started_at FROM clonesafe.tickets WHERE ticket = own_ticket);
BEGIN
    PERFORM clonesafe.lock_catalog();
    is_superseded := (
        clonesafe.is_command_overtaken('deletion/' || owner_name, start_time) OR EXISTS (
            SELECT FROM clonesafe.tickets AS own JOIN clonesafe.tickets AS later USING (function_name)
            WHERE own.ticket = own_ticket AND later.ticket > own_ticket)
    ) AND NOT EXISTS (
        SELECT FROM clonesafe.secrets
        WHERE function_name = owner_name AND secret_name = name AND call_id = new_call_id);
    IF NOT is_superseded THEN
        CALL clonesafe.set_secret(
            no_marker, new_call_id, owner_name, name, new_value, max_count, new_version);
    END IF;
    IF new_version IS NOT NULL THEN
        PERFORM clonesafe.record_command(format('secret/%s/%s', owner_name, name), start_time);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
