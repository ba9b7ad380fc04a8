-- The start time of the last command that applied to each resource. Unlike a ticket, it orders
-- commands with different paths, and a command that fails or has not committed overtakes no other.
CREATE TABLE clonesafe.last_commands (
    resource_name text COLLATE "C" PRIMARY KEY,
    started_at timestamptz NOT NULL
);

-- The caller holds the resource's lock. A start time in the future is from before a step of the clock.
CREATE FUNCTION clonesafe.is_command_overtaken(name text, start_time timestamptz) RETURNS boolean
LANGUAGE sql VOLATILE AS $$
    SELECT EXISTS (
        SELECT FROM clonesafe.last_commands
        WHERE resource_name = name AND started_at > start_time AND started_at <= clock_timestamp());
$$;

-- start_time is NULL for a command through a gateway of the first release.
CREATE FUNCTION clonesafe.record_command(name text, start_time timestamptz) RETURNS void
LANGUAGE sql AS $$
    INSERT INTO clonesafe.last_commands
    SELECT name, coalesce(start_time, clock_timestamp())
    WHERE NOT clonesafe.is_command_overtaken(name, start_time)
    ON CONFLICT (resource_name) DO UPDATE SET started_at = excluded.started_at;
$$;

-- It does not apply if a later command has published a version or changed the traffic. It keeps the
-- secrets that later commands have set, as it would have if it had arrived in order.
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
        PERFORM clonesafe.record_command('deletion/' || name, start_time);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;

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

-- outcome is new_state, or the cause of the refusal. Revoking and removing fence the host's
-- workers in this transaction. Revoking also revokes its join token, which it may have kept.
CREATE PROCEDURE clonesafe.set_host_state_in_order(
    INOUT marker bigint[], target_host_id text, new_state text, start_time_us bigint,
    INOUT outcome text DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz := timestamptz 'epoch' + start_time_us * interval '1 microsecond';
    lease clonesafe.hosts := clonesafe.lock_host(target_host_id);
    host clonesafe.host_keys;
BEGIN
    SELECT * INTO host FROM clonesafe.host_keys WHERE host_id = target_host_id
    ORDER BY state = 'removed' LIMIT 1 FOR NO KEY UPDATE;
    IF host.state = new_state THEN
        outcome := new_state;
    ELSIF NOT FOUND OR host.state = 'removed' THEN
        outcome := 'unknown_host';
    ELSIF host.state = 'revoked' AND new_state <> 'removed' THEN
        outcome := 'revoked';
    -- A revocation is final in any order, so it yields only to a removal, which frees the name.
    ELSIF clonesafe.is_command_overtaken(
        CASE new_state WHEN 'revoked' THEN 'removal/' ELSE 'host/' END || target_host_id, start_time
    ) THEN
        outcome := 'superseded';
    ELSIF new_state = 'removed' AND lease.expires_at > clock_timestamp() THEN
        outcome := 'live';
    ELSE
        outcome := new_state;
        UPDATE clonesafe.host_keys SET state = new_state, state_changed_at = clock_timestamp()
        WHERE public_key = host.public_key;
        IF new_state IN ('revoked', 'removed') THEN
            PERFORM clonesafe.revoke_host(target_host_id);
        END IF;
        IF new_state = 'revoked' THEN
            UPDATE clonesafe.join_tokens SET is_revoked = true WHERE token_id = host.token_id;
        ELSIF new_state = 'removed' THEN
            DELETE FROM clonesafe.slots WHERE host_id = target_host_id;
            DELETE FROM clonesafe.hosts WHERE host_id = target_host_id;
            PERFORM clonesafe.record_command('removal/' || target_host_id, start_time);
        END IF;
    END IF;
    IF outcome = new_state THEN
        PERFORM clonesafe.record_command('host/' || target_host_id, start_time);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;

CREATE OR REPLACE PROCEDURE clonesafe.set_host_state(
    INOUT marker bigint[], target_host_id text, new_state text, INOUT outcome text DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    CALL clonesafe.set_host_state_in_order(marker, target_host_id, new_state, NULL, outcome);
END $$;

-- Outcomes: applied, superseded, shorter. previous_period_s is the period that was in force.
CREATE PROCEDURE clonesafe.set_retention_period_in_order(
    INOUT marker bigint[], new_period_s integer, may_shorten boolean, start_time_us bigint,
    INOUT outcome text DEFAULT NULL, INOUT previous_period_s integer DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    start_time timestamptz := timestamptz 'epoch' + start_time_us * interval '1 microsecond';
BEGIN
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.retention'), 0);
    SELECT period_s INTO previous_period_s FROM clonesafe.retention;
    outcome := CASE
        WHEN new_period_s = previous_period_s THEN 'applied'
        WHEN clonesafe.is_command_overtaken('retention', start_time) THEN 'superseded'
        WHEN new_period_s < previous_period_s AND NOT may_shorten THEN 'shorter'
        ELSE 'applied' END;
    IF outcome = 'applied' THEN
        UPDATE clonesafe.retention SET period_s = new_period_s;
        PERFORM clonesafe.record_command('retention', start_time);
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;

CREATE OR REPLACE PROCEDURE clonesafe.set_retention_period(
    INOUT marker bigint[], new_period_s integer
) LANGUAGE plpgsql AS $$
DECLARE
    outcome text;
    previous_period_s integer;
BEGIN
    CALL clonesafe.set_retention_period_in_order(
        marker, new_period_s, true, NULL, outcome, previous_period_s);
END $$;
