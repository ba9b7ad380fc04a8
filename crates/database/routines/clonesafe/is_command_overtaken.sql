-- The caller holds the resource's lock. A start time in the future is from before a step of the clock.
CREATE OR REPLACE FUNCTION clonesafe.is_command_overtaken(name text, start_time timestamptz) RETURNS boolean
LANGUAGE sql VOLATILE AS $$
    SELECT EXISTS (
        SELECT FROM clonesafe.last_commands
        WHERE resource_name = name AND started_at > start_time AND started_at <= clock_timestamp());
$$;
