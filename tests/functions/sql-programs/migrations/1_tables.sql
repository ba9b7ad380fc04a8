CREATE TABLE items (name text PRIMARY KEY);
CREATE TABLE accounts (id integer PRIMARY KEY, balance integer NOT NULL);
INSERT INTO accounts SELECT generate_series(1, 9), 100;

CREATE TABLE postings (id serial, amount integer, tenant text);
CREATE TABLE audits (id serial, note text);

-- A custom setting is NULL on a new backend, and empty once it has been reset.
CREATE FUNCTION get_tenant() RETURNS text STABLE LANGUAGE sql
RETURN nullif(current_setting('app.tenant', true), '');

-- Postings must sum to 0, and each leaves the tenant setting of its COMMIT in the audits.
CREATE FUNCTION check_postings() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
BEGIN
    IF (SELECT sum(amount) FROM postings WHERE tenant = get_tenant()) <> 0 THEN
        RAISE check_violation USING CONSTRAINT = 'deferrable_balance';
    END IF;
    INSERT INTO audits (note) VALUES (get_tenant());
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON postings
INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_postings();

CREATE FUNCTION add_amount(account_id integer, amount integer) RETURNS integer LANGUAGE sql AS $$
    UPDATE accounts SET balance = balance + amount WHERE id = account_id RETURNING balance;
$$;

CREATE FUNCTION get_balance(account_id integer) RETURNS integer STABLE LANGUAGE sql AS $$
    SELECT balance FROM accounts WHERE id = account_id;
$$;

CREATE FUNCTION stage_amount(amount integer) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    CREATE TEMPORARY TABLE IF NOT EXISTS staged (value integer) ON COMMIT DROP;
    INSERT INTO staged VALUES (amount);
    RETURN (SELECT sum(value) FROM staged);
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

CREATE VIEW locked_accounts AS SELECT FROM accounts FOR UPDATE;

-- A deposit is added to the first account at COMMIT.
CREATE TABLE deposits (amount integer);
CREATE FUNCTION book_deposit() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(8), add_amount(1, NEW.amount);
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER booked AFTER INSERT ON deposits
INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book_deposit();

CREATE TABLE claims (name text CONSTRAINT deferrable_claim UNIQUE INITIALLY DEFERRED);
CREATE TABLE orders (id integer PRIMARY KEY);
CREATE TABLE order_lines (order_id integer CONSTRAINT deferrable_order REFERENCES orders INITIALLY DEFERRED);
CREATE TABLE seats (number integer CONSTRAINT deferrable_seat UNIQUE DEFERRABLE);
INSERT INTO seats VALUES (1), (2);

CREATE TABLE servers (id integer PRIMARY KEY, port integer, changed_at timestamptz);
INSERT INTO servers SELECT generate_series(1, 3);
CREATE FUNCTION stamp_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.changed_at := now();
    RETURN NEW;
END $$;
CREATE TRIGGER stamp BEFORE UPDATE ON servers FOR EACH ROW EXECUTE FUNCTION stamp_row();

-- No statement's text shows this write.
CREATE OPERATOR ### (LEFTARG = integer, RIGHTARG = integer, FUNCTION = add_amount);

CREATE FUNCTION get_fee() RETURNS integer LANGUAGE plpgsql AS $$
BEGIN
    -- Do not update this.
    RETURN length('call');
END $$;

CREATE TABLE cards (id integer PRIMARY KEY, credit integer, is_empty boolean GENERATED ALWAYS AS (credit = 0) STORED);
INSERT INTO cards VALUES (1, 100);

CREATE FUNCTION open_cursor(name refcursor) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    OPEN name FOR SELECT balance FROM accounts ORDER BY id;
END $$;

-- Copies of this schema share the server's advisory locks.
CREATE FUNCTION get_lock_key(number integer) RETURNS bigint STABLE LANGUAGE sql
RETURN hashtext(current_schema)::bigint * 10 + number;
CREATE FUNCTION take_lock(key bigint) RETURNS boolean LANGUAGE sql AS 'SELECT pg_try_advisory_lock(key)';
CREATE FUNCTION release_lock(key bigint) RETURNS boolean LANGUAGE sql AS 'SELECT pg_advisory_unlock(key)';
