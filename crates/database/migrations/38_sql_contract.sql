-- Loads the changed routines of functions' SQL.

-- The size of the function's clonesafe_migrations after its last `clonesafe migrate`. A restored cell can have fewer rows.
ALTER TABLE clonesafe.placements ADD migration_count integer;

-- An encrypted_path is a CallPath, and an encrypted_step a CallStep. A call's source_index is its step's payload_rank
-- if it has one, so that its origin does not depend on the order of staging.
ALTER TABLE clonesafe.messages ADD encrypted_path bytea;
ALTER TABLE clonesafe.outbox ADD encrypted_source_path bytea, ADD encrypted_step bytea;

-- is_adopted: another cell's restore has lost the row, and this cell has its payload from the dead letter that repeats it.
ALTER TABLE clonesafe.forwarded_messages ADD encrypted_source_path bytea, ADD encrypted_step bytea,
    ADD is_adopted boolean NOT NULL DEFAULT false;

-- The path's family, if the staging request was a call.
ALTER TABLE clonesafe.message_receipts ADD encrypted_path bytea, ADD family bytea;
CREATE INDEX ON clonesafe.message_receipts (family) WHERE family IS NOT NULL;
