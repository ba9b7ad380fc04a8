CREATE TABLE items (name text PRIMARY KEY);
CREATE TABLE accounts (id integer PRIMARY KEY, balance integer NOT NULL);
INSERT INTO accounts SELECT generate_series(1, 9), 100;
