CREATE TABLE payments (id text PRIMARY KEY, request_id text NOT NULL, amount_minor integer NOT NULL);
