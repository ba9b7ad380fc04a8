-- action is set, rotate or delete. A rotation stores new_secret, and so does a set that creates the endpoint.
--
-- Outcomes: secret_stored, applied, not_found, too_many_secrets, and superseded if a later command has changed
-- the endpoint or deleted the function.
CREATE OR REPLACE PROCEDURE clonesafe.change_webhook_endpoint(
    INOUT marker bigint[], gateway_time timestamptz, own_ticket bigint, owner_name text, name text, action text,
    new_url text, new_allow_private boolean, new_secret bytea, max_secret_count integer,
    INOUT outcome text DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    now timestamptz := clonesafe.get_confirmed_time(gateway_time);
    start_time timestamptz := (SELECT started_at FROM clonesafe.tickets WHERE ticket = own_ticket);
    resource text := format('webhook/%s/%s', owner_name, name);
    secret_tickets bigint[];
BEGIN
    PERFORM clonesafe.lock_catalog();
    DELETE FROM clonesafe.webhook_secrets
    WHERE function_name = owner_name AND endpoint_name = name AND expires_at <= now;
    SELECT array_agg(ticket) INTO secret_tickets FROM clonesafe.webhook_secrets
    WHERE function_name = owner_name AND endpoint_name = name;
    -- The first two cases are calls that were resent.
    IF own_ticket = ANY (secret_tickets) THEN
        outcome := 'secret_stored';
    ELSIF EXISTS (SELECT FROM clonesafe.last_commands WHERE resource_name = resource AND started_at = start_time) THEN
        outcome := 'applied';
    ELSIF clonesafe.is_command_overtaken(resource, start_time)
        OR clonesafe.is_command_overtaken('deletion/' || owner_name, start_time)
    THEN
        outcome := 'superseded';
    ELSIF action <> 'set' AND secret_tickets IS NULL THEN
        outcome := 'not_found';
    ELSIF action = 'rotate' AND cardinality(secret_tickets) >= max_secret_count THEN
        outcome := 'too_many_secrets';
    ELSE
        outcome := 'applied';
        IF action = 'delete' THEN
            DELETE FROM clonesafe.webhook_endpoints WHERE function_name = owner_name AND endpoint_name = name;
        ELSIF action = 'set' THEN
            INSERT INTO clonesafe.webhook_endpoints
            VALUES (owner_name, name, new_url, new_allow_private, false, own_ticket)
            ON CONFLICT (function_name, endpoint_name) DO UPDATE
            SET url = new_url, allow_private = new_allow_private, is_disabled = false, ticket = own_ticket;
        END IF;
        IF action = 'rotate' OR secret_tickets IS NULL THEN
            UPDATE clonesafe.webhook_secrets SET expires_at = now + interval '24 hours'
            WHERE function_name = owner_name AND endpoint_name = name AND expires_at = 'infinity';
            INSERT INTO clonesafe.webhook_secrets VALUES (owner_name, name, own_ticket, new_secret);
            outcome := 'secret_stored';
        END IF;
    END IF;
    -- A deletion that finds nothing still supersedes a delayed creation.
    IF outcome IN ('applied', 'secret_stored') OR action = 'delete' THEN
        PERFORM clonesafe.record_command(resource, start_time);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
