-- Each timeout restarts with every statement, so both are shortened to what is left of timeout_ms.
-- max_remaining_ms bounds that if the server's clock has moved back.
CREATE OR REPLACE FUNCTION clonesafe_api.limit_timeouts(timeout_ms integer, max_remaining_ms integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    remaining_ms integer := greatest(1, least(max_remaining_ms,
        timeout_ms - 1000 * date_part('epoch', clock_timestamp() - now())));
    own_timeout_ms integer := 1000 * date_part('epoch', current_setting('statement_timeout')::interval);
    -- Unlike PERFORM, an assignment does not start the executor.
    setting text;
BEGIN
    setting := set_config('statement_timeout', least(nullif(own_timeout_ms, 0), remaining_ms)::text, true);
    setting := set_config('idle_in_transaction_session_timeout', remaining_ms::text, true);
END $$;
