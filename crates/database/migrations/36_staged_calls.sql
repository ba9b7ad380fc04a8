-- When another relay found the lease expired. Its holder's renewal clears it.
ALTER TABLE clonesafe.queue_leases ADD contested_at timestamptz;

-- The request that has staged the row. A call has its index among that request's calls to its function, and their number.
ALTER TABLE clonesafe.outbox ADD source_request_id text, ADD source_index integer, ADD source_count integer;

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

-- The cells whose outboxes can have messages for a function. A deploy stores them in every cell before it publishes
-- the caller's version, which a cell that is down gets only later.
CREATE TABLE clonesafe.call_sources (target_name text, cell_index integer, PRIMARY KEY (target_name, cell_index));

-- When a function's deliveries waited for another cell's outbox. That time does not count toward max_age.
CREATE TABLE clonesafe.queue_holds (
    function_name text COLLATE "C" PRIMARY KEY,
    periods tstzmultirange NOT NULL
) WITH (vacuum_truncate = false);
