-- The request that has staged the row.
ALTER TABLE clonesafe.outbox ADD source_request_id text;

-- Each delivery first searches the outboxes for its cancellation.
CREATE INDEX ON clonesafe.outbox (function_name, request_id) WHERE kind = 'cancellation';

-- When a function's deliveries waited for another cell's outbox. That time does not count toward max_age.
CREATE TABLE clonesafe.queue_holds (
    function_name text COLLATE "C" PRIMARY KEY,
    periods tstzmultirange NOT NULL
) WITH (vacuum_truncate = false);
