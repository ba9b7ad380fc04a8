-- The erasure of responses by age. See journal/decisions/response-erasure.md.

-- A version has no stored response up to erased_tick. Versions of earlier releases have no row.
CREATE TABLE clonesafe.erasure_positions (version_id bigint PRIMARY KEY, erased_tick integer NOT NULL);

-- Every request up to complete_tick is visible. So is every one up to pending_tick, once the transactions
-- with these virtual IDs have ended.
CREATE TABLE clonesafe.commit_horizon (
    is_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_only_row),
    complete_tick integer NOT NULL DEFAULT 0,
    pending_tick integer NOT NULL DEFAULT 0,
    pending_transaction_ids text[] NOT NULL DEFAULT '{}'
);
INSERT INTO clonesafe.commit_horizon DEFAULT VALUES;

-- The files in the object store that hold archived entries. See journal/decisions/ledger-archive.md.
CREATE TABLE clonesafe.archive_files (
    first_commit_time timestamptz NOT NULL,
    last_commit_time timestamptz NOT NULL,
    file_name text COLLATE "C" PRIMARY KEY,
    entry_count integer NOT NULL,
    -- 32 bits of a hash of each function name and request ID.
    request_hashes integer[] NOT NULL
);
ALTER TABLE clonesafe.archive_files ALTER request_hashes SET STORAGE EXTERNAL, ALTER request_hashes SET STATISTICS 0;
CREATE INDEX ON clonesafe.archive_files (first_commit_time, file_name);

-- Hourly samples of the database's size without its key tables, for the forecast.
CREATE TABLE clonesafe.size_samples (sample_tick integer PRIMARY KEY, other_bytes bigint NOT NULL);
