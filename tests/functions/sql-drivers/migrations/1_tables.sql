CREATE TABLE items (name text PRIMARY KEY);
CREATE TABLE accounts (id integer PRIMARY KEY, balance integer NOT NULL);
INSERT INTO accounts VALUES (1, 0);
-- Django declares each foreign key so.
ALTER TABLE items ADD account_id integer DEFAULT 1 REFERENCES accounts INITIALLY DEFERRED;

CREATE TYPE payment_state AS ENUM ('paid');

CREATE TABLE deposits (name text);
CREATE FUNCTION book_deposit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO items VALUES (NEW.name);
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER booked AFTER INSERT ON deposits
INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book_deposit();
