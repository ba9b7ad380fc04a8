-- Not a migration: each of these routines limits an invocation to one block.
CREATE FUNCTION set_tenant(tenant text) RETURNS text LANGUAGE sql AS $$
    SELECT set_config('app.tenant', tenant, false);
$$;

CREATE FUNCTION ensure_tenant() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF coalesce(current_setting('app.tenant', true), '') = '' THEN
        PERFORM set_tenant('default');
    END IF;
    SET LOCAL lock_timeout = '77s';
END $$;

CREATE FUNCTION set_context(key text, value text, is_local boolean) RETURNS text LANGUAGE sql AS $$
    SELECT set_config('app.' || key, value, is_local);
$$;

CREATE FUNCTION set_scoped_tenant(tenant text, is_local boolean) RETURNS text LANGUAGE sql
RETURN set_config('app.tenant', tenant, is_local);

CREATE FUNCTION reset_tenant() RETURNS void LANGUAGE plpgsql AS $$BEGIN RESET app.tenant; END $$;

CREATE TABLE logins (tenant text, is_local boolean);
CREATE FUNCTION apply_login() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_context('tenant', NEW.tenant, NEW.is_local);
    RETURN NULL;
END $$;
CREATE TRIGGER login AFTER INSERT ON logins FOR EACH ROW EXECUTE FUNCTION apply_login();

CREATE FUNCTION set_session_context(key text, value text) RETURNS text LANGUAGE sql
RETURN set_config('app.' || key, value, false);
