CREATE TABLE authorizations (
    payment_id uuid PRIMARY KEY,
    token text NOT NULL,
    merchant_id text NOT NULL,
    amount_minor bigint NOT NULL,
    currency text NOT NULL,
    fraud_score double precision NOT NULL
);
