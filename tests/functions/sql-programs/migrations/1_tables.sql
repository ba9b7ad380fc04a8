CREATE TABLE items (name text PRIMARY KEY);
CREATE TABLE accounts (id integer PRIMARY KEY, balance integer NOT NULL);
INSERT INTO accounts SELECT generate_series(1, 9), 100;

CREATE TABLE postings (id serial, amount integer, tenant text);
CREATE TABLE audits (id serial, note text);

-- Postings must sum to 0, and each leaves the tenant setting of its COMMIT in the audits.
CREATE FUNCTION check_postings() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT sum(amount) FROM postings WHERE tenant = current_setting('app.tenant', true)) <> 0 THEN
        RAISE check_violation;
    END IF;
    INSERT INTO audits (note) VALUES (current_setting('app.tenant', true));
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON postings
INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_postings();

CREATE FUNCTION add_amount(account_id integer, amount integer) RETURNS integer LANGUAGE sql AS $$
    UPDATE accounts SET balance = balance + amount WHERE id = account_id RETURNING balance;
$$;

CREATE FUNCTION get_balance(account_id integer) RETURNS integer LANGUAGE sql AS $$
    SELECT balance FROM accounts WHERE id = account_id;
$$;

CREATE FUNCTION set_tenant(tenant text) RETURNS text LANGUAGE sql AS $$
    SELECT set_config('app.tenant', tenant, false);
$$;

CREATE FUNCTION stage_amount(amount integer) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    CREATE TEMPORARY TABLE IF NOT EXISTS staged (value integer) ON COMMIT DROP;
    INSERT INTO staged VALUES (amount);
    RETURN (SELECT sum(value) FROM staged);
END $$;

CREATE FUNCTION ensure_tenant() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF coalesce(current_setting('app.tenant', true), '') = '' THEN
        PERFORM set_tenant('default');
    END IF;
    SET LOCAL lock_timeout = '77s';
END $$;

CREATE FUNCTION lock_keys(first bigint, second bigint) RETURNS void LANGUAGE sql AS $$
    SELECT pg_advisory_xact_lock(first), pg_advisory_xact_lock(second);
$$;

CREATE FUNCTION charge_first_account() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance WHERE id = 1;
    RETURN NULL;
END $$;
CREATE TABLE wallets (id integer PRIMARY KEY, parent_id integer REFERENCES wallets ON DELETE CASCADE);
INSERT INTO wallets VALUES (1, NULL), (2, 1);
CREATE TRIGGER charge AFTER UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION charge_first_account();
