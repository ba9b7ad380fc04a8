-- The guard of a function's transaction. Ledger nodes of release 0.2.0 use commit_guards and
-- authorized_requests instead, and altering the first would wait for all of their open transactions.

-- The arguments of commit_requests_v3 for one request, and the marker of its commit.
CREATE TYPE clonesafe_api.commit_item AS (
    marker bigint[], host_ids text[], slot_indexes integer[], generations bigint[],
    credential_expiries_ms bigint[], deadlines_ms bigint[], function_names text[],
    request_ids text[], version_ids bigint[], cold_starts boolean[], declared_counts integer[],
    fingerprints bytea[], encrypted_responses bytea[],
    entry_items integer[], entry_indexes integer[], entry_texts text[],
    attempt_ids bigint[], canonical_fingerprints bytea[], value_items integer[], value_hashes uuid[],
    callers text[],
    filter_first_epoch bigint, filter_content_id uuid, match_keys integer[], match_epochs bigint[]
);

-- Each version of a row queues one call of guard_transaction for the end of its transaction. No row is ever committed.
CREATE UNLOGGED TABLE clonesafe.transaction_guards (
    transaction_id xid8 PRIMARY KEY,
    -- 0 from begin_transaction, 1 from authorize_transaction, and more from guard_transaction.
    round integer NOT NULL,
    item clonesafe_api.commit_item
) WITH (vacuum_truncate = off, toast_tuple_target = 8160);
ALTER TABLE clonesafe.transaction_guards ALTER item SET STORAGE EXTERNAL;
