-- start_time is NULL for a command through a gateway of the first release.
CREATE OR REPLACE FUNCTION clonesafe.record_command(name text, start_time timestamptz) RETURNS void
LANGUAGE sql AS $$
    INSERT INTO clonesafe.last_commands
    SELECT name, coalesce(start_time, clock_timestamp())
    WHERE NOT clonesafe.is_command_overtaken(name, start_time)
    ON CONFLICT (resource_name) DO UPDATE SET started_at = excluded.started_at;
$$;
