-- Stored invocations. See journal/decisions/messages.md.

-- The commit of a message's invocation deletes its row. A cancelled row stays for the retention period,
-- so that a late copy of the message is not stored again.
--
-- Gateways read both tables from the oldest row, so vacuum's threshold must not grow with their size.
CREATE TABLE clonesafe.messages (
    -- The attempt ID of each of its deliveries.
    message_id bigint NOT NULL,
    -- 0, or message_id for a staged call whose request ID belonged to another payload or caller.
    conflict_id bigint,
    -- The time of the next attempt. Only a pending message has one. A search by key tests this column
    -- instead of state, so that no plan uses the partial index.
    due_at timestamptz,
    -- max_age counts from this time.
    first_due_at timestamptz,
    -- Increases with every change, so that a late or resent result of an attempt changes nothing.
    revision integer NOT NULL DEFAULT 0,
    failure_count integer NOT NULL DEFAULT 0,
    refusal_count integer NOT NULL DEFAULT 0,
    qualifier integer,
    cancellation_tick integer,
    function_name text COLLATE "C",
    request_id text COLLATE "C",
    -- pending, dead or cancelled.
    state text NOT NULL,
    caller text NOT NULL DEFAULT '',
    last_error text,
    dead_letter_cause text,
    -- Empty if the cancellation came before the message.
    fingerprint bytea NOT NULL DEFAULT '',
    canonical_fingerprint bytea NOT NULL DEFAULT '',
    encrypted_payload bytea,
    PRIMARY KEY (function_name, request_id, conflict_id)
) WITH (
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 20000,
    autovacuum_analyze_scale_factor = 1, autovacuum_analyze_threshold = 1000000, vacuum_truncate = false);
ALTER TABLE clonesafe.messages ALTER encrypted_payload SET STORAGE EXTERNAL;
CREATE INDEX ON clonesafe.messages (function_name, due_at) INCLUDE (first_due_at) WHERE state = 'pending';
CREATE INDEX ON clonesafe.messages (function_name, request_id) WHERE state = 'dead';
CREATE INDEX ON clonesafe.messages (cancellation_tick) WHERE state = 'cancelled';

-- What committed requests have staged, until a gateway has applied it in the cell of its request ID.
CREATE TABLE clonesafe.outbox (
    outbox_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    message_id bigint NOT NULL,
    staged_at timestamptz NOT NULL,
    claimed_at timestamptz,
    delay_s integer NOT NULL,
    -- call or cancellation.
    kind text NOT NULL,
    function_name text COLLATE "C" NOT NULL,
    request_id text COLLATE "C" NOT NULL,
    caller text NOT NULL,
    encrypted_payload bytea NOT NULL
) WITH (
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 20000,
    autovacuum_analyze_scale_factor = 1, autovacuum_analyze_threshold = 1000000, vacuum_truncate = false);
ALTER TABLE clonesafe.outbox ALTER encrypted_payload SET STORAGE EXTERNAL;
-- The condition keeps a search by outbox_id from reading this whole index.
CREATE INDEX ON clonesafe.outbox (claimed_at NULLS FIRST, outbox_id) WHERE kind IN ('call', 'cancellation');

-- The gateway that delivers a function's messages. The lease only enforces max_concurrency: two gateways
-- that deliver one message still commit it once.
CREATE TABLE clonesafe.queue_leases (
    function_name text COLLATE "C" PRIMARY KEY,
    relay_id bigint NOT NULL,
    renewed_at timestamptz NOT NULL
) WITH (autovacuum_vacuum_threshold = 2000, autovacuum_analyze_threshold = 1000000, vacuum_truncate = false);

-- The functions that had pending messages at a restore. Those may since have been delivered or cancelled,
-- so they wait for the operator.
CREATE TABLE clonesafe.suspended_queues (function_name text COLLATE "C" PRIMARY KEY);
