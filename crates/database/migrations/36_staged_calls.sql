-- When another relay found the lease expired. Its holder's renewal clears it.
ALTER TABLE clonesafe.queue_leases ADD contested_at timestamptz;

-- The request that has staged the row, and the row's index among its staged messages.
ALTER TABLE clonesafe.outbox ADD source_request_id text, ADD source_index integer;

-- The results of recent calls of redrive_messages, for their resent copies.
CREATE TABLE clonesafe.redrives (
    -- The call's gateway_time.
    requested_at timestamptz,
    function_name text COLLATE "C",
    -- The call's first_id and last_id.
    id_range text[],
    redriven_count bigint,
    max_redriven_id text,
    PRIMARY KEY (requested_at, function_name, id_range)
) WITH (vacuum_truncate = false);

-- Each delivery first searches the outboxes for its cancellation.
CREATE INDEX ON clonesafe.outbox (function_name, request_id) WHERE kind = 'cancellation';

-- When a function's deliveries waited for another cell's outbox. That time does not count toward max_age.
CREATE TABLE clonesafe.queue_holds (
    function_name text COLLATE "C" PRIMARY KEY,
    periods tstzmultirange NOT NULL
) WITH (vacuum_truncate = false);
