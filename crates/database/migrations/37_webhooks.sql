-- Webhooks. See journal/decisions/webhooks.md. Only cell 0 has endpoints.

CREATE TABLE clonesafe.webhook_endpoints (
    function_name text COLLATE "C",
    endpoint_name text COLLATE "C",
    url text NOT NULL,
    allow_private boolean NOT NULL,
    is_disabled boolean NOT NULL,
    -- Of the command that last set it, so that a late 410 does not undo that command.
    ticket bigint NOT NULL,
    PRIMARY KEY (function_name, endpoint_name)
);

CREATE TABLE clonesafe.webhook_secrets (
    function_name text COLLATE "C",
    endpoint_name text COLLATE "C",
    -- Of the command that created it.
    ticket bigint,
    encrypted_secret bytea NOT NULL,
    -- Infinite until a rotation.
    expires_at timestamptz NOT NULL DEFAULT 'infinity',
    PRIMARY KEY (function_name, endpoint_name, ticket),
    FOREIGN KEY (function_name, endpoint_name) REFERENCES clonesafe.webhook_endpoints ON DELETE CASCADE
);

-- A webhook is a message with the function_name 'FUNCTION/webhooks' and the request_id 'ID ENDPOINT'.
-- The first key is one expression, so that no plan uses another index for an endpoint's webhooks.
CREATE INDEX messages_endpoint_due_at_idx ON clonesafe.messages (
    (function_name || ' ' || split_part(request_id, ' ', 2)), due_at
) WHERE request_id LIKE '% %' AND due_at IS NOT NULL;
