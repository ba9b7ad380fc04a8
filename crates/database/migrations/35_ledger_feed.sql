-- The ledger feed. See journal/decisions/ledger-feed.md.

-- The functions whose commits append to feed_batches.
CREATE TABLE clonesafe.feeds (function_name text PRIMARY KEY) WITH (vacuum_truncate = false);

-- One function's entries of one transaction. The arrays have one element for each entry.
--
-- The newest expired row stays with empty arrays, so positions continue and its cursor stays valid.
CREATE TABLE clonesafe.feed_batches (
    batch_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    -- The position of the last entry, from 1. NULL until assign_feed_positions has seen the row.
    last_position bigint,
    -- Drawn with the position. It identifies this row and all earlier ones, whose positions a restore can repeat.
    history_id bigint,
    committed_at timestamptz NOT NULL,
    retention_tick integer NOT NULL,
    entry_count integer NOT NULL,
    function_name text COLLATE "C" NOT NULL,
    request_ids text[] NOT NULL,
    entry_indexes integer[] NOT NULL,
    generations bigint[] NOT NULL,
    entry_texts text[] NOT NULL
) WITH (
    autovacuum_vacuum_scale_factor = 0.001, autovacuum_vacuum_threshold = 20000,
    autovacuum_analyze_scale_factor = 1, autovacuum_analyze_threshold = 1000000, vacuum_truncate = false);
-- Compression would run inside the commit.
ALTER TABLE clonesafe.feed_batches
    ALTER request_ids SET STORAGE EXTERNAL, ALTER entry_indexes SET STORAGE EXTERNAL,
    ALTER generations SET STORAGE EXTERNAL, ALTER entry_texts SET STORAGE EXTERNAL;
CREATE INDEX ON clonesafe.feed_batches (function_name, batch_id) WHERE last_position IS NULL;
CREATE UNIQUE INDEX ON clonesafe.feed_batches (function_name, last_position) WHERE last_position IS NOT NULL;
