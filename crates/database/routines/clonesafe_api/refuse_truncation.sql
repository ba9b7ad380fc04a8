-- The trigger function that rolls back a function's migration at its first TRUNCATE.
CREATE OR REPLACE FUNCTION clonesafe_api.refuse_truncation() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RAISE SQLSTATE 'CSDL0' USING MESSAGE = format('truncates table %I', TG_TABLE_NAME);
END $$;
-- The database's default privileges can withhold this.
GRANT EXECUTE ON FUNCTION clonesafe_api.refuse_truncation TO PUBLIC;
