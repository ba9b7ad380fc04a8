CREATE OR REPLACE FUNCTION clonesafe.get_unix_time_us() RETURNS bigint LANGUAGE sql VOLATILE
RETURN (extract(epoch FROM clock_timestamp()) * 1000000)::bigint;
