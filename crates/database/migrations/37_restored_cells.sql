-- Reconciles a restored cell with the others. See journal/decisions/restored-cells.md.

-- In cell 0: the cells whose state merge_cell has yet to apply, since a restore or since this migration.
CREATE TABLE clonesafe.unmerged_cells (
    cell_index integer PRIMARY KEY,
    -- The catalog_revision of the restored backup. A cell with a higher one has later changes.
    backup_revision bigint[]
);

-- In another cell: the versions that are revoked only because a restored catalog lacks them.
CREATE TABLE clonesafe.lost_versions (version_id bigint PRIMARY KEY);

-- In another cell: the revoked credentials, also those that a restored catalog lacks and a later backup can have.
CREATE TABLE clonesafe.revoked_access_keys (access_key_id text PRIMARY KEY);

-- The functions whose placement differs between cells. Any of those cells can have a request ID, so none commits one.
CREATE TABLE clonesafe.placement_conflicts (
    function_name text PRIMARY KEY,
    -- False for a function that release 0.3.0 may have placed twice, until the cells have been compared.
    is_confirmed boolean NOT NULL DEFAULT true
);

INSERT INTO clonesafe.unmerged_cells
SELECT generate_series(1, cell_count - 1) FROM clonesafe.cell WHERE cell_index = 0;

-- That release placed a function in cell 0 after a restore had lost it, and the other cells revoked its versions.
INSERT INTO clonesafe.placement_conflicts
SELECT function_name, false FROM clonesafe.placements, clonesafe.cell, clonesafe.history
WHERE CASE cell.cell_index
    WHEN 0 THEN restored_at_us > 0 AND placements.cell_index = 0
    ELSE catalog_revision[1] > 0 AND placements.cell_index IS DISTINCT FROM 0
        AND function_name IN (SELECT function_name FROM clonesafe.revoked_versions) END;

UPDATE clonesafe.cell SET catalog_digest = NULL,
    imported_restore_us = CASE cell_index WHEN 0 THEN restored_at_us ELSE imported_restore_us END
FROM clonesafe.history;

-- Has no row from a restore of this cell until it has the state that its backup can lack: the catalog or, in
-- cell 0, the state of every other cell.
CREATE OR REPLACE VIEW clonesafe.current_cell AS
SELECT * FROM clonesafe.cell WHERE imported_restore_us = (SELECT restored_at_us FROM clonesafe.history);

-- The rows of the outbox that another cell has applied. Each stays for that cell's retention period, and returns
-- to the outbox if a restore of that cell has lost it.
CREATE TABLE clonesafe.forwarded_messages (
    message_id bigint,
    -- The target's restored_at_us when its receipt was last known to exist.
    target_restore_us bigint NOT NULL,
    due_at timestamptz NOT NULL,
    target_cell integer NOT NULL,
    -- Of the target's retention clock.
    target_tick integer NOT NULL,
    source_index integer,
    source_count integer,
    source_origin text,
    is_after_restore boolean,
    kind text NOT NULL,
    function_name text COLLATE "C",
    request_id text COLLATE "C",
    caller text NOT NULL,
    source_request_id text,
    encrypted_payload bytea NOT NULL,
    PRIMARY KEY (function_name, request_id, message_id)
) WITH (vacuum_truncate = false);
ALTER TABLE clonesafe.forwarded_messages ALTER encrypted_payload SET STORAGE EXTERNAL;
CREATE INDEX ON clonesafe.forwarded_messages (target_cell, target_restore_us, target_tick);

-- The rows of other cells' outboxes that this cell has applied. Each stays for the retention period, and for as
-- long as its source has the row.
CREATE TABLE clonesafe.message_receipts (
    message_id bigint,
    source_cell integer NOT NULL,
    retention_tick integer NOT NULL,
    -- With caller and source_request_id, it names the same call in every execution that has the same source_count.
    source_index integer,
    source_count integer,
    function_name text COLLATE "C",
    request_id text COLLATE "C",
    caller text NOT NULL,
    source_request_id text COLLATE "C",
    -- The origin of the staging request, if that was a call. It replaces an ID that differs between executions.
    source_origin text COLLATE "C",
    PRIMARY KEY (function_name, request_id, message_id)
) WITH (vacuum_truncate = false);
CREATE INDEX ON clonesafe.message_receipts (source_cell, retention_tick);
CREATE INDEX ON clonesafe.message_receipts (source_request_id);
CREATE INDEX ON clonesafe.message_receipts (source_origin) WHERE source_origin IS NOT NULL;

-- For a staged call, a digest of its source, which is the same in every execution of the staging request, unlike its
-- default request ID. It is the source_origin of the messages that its delivery stages.
ALTER TABLE clonesafe.messages ADD origin text;

-- is_after_restore: the call descends from a request that a restored cell can have executed twice.
-- is_compared: a suspended call repeats no call of a lost execution.
ALTER TABLE clonesafe.outbox ADD source_origin text, ADD is_after_restore boolean, ADD is_compared boolean;

-- A repeated call has the request IDs of the lost execution's calls in lost_request_ids, and each of those has its ID
-- in repeated_request_ids. Only a staged cancellation follows this link: an operator's removes the dead letter.
ALTER TABLE clonesafe.messages ADD is_after_restore boolean, ADD has_staged_cancellation boolean,
    ADD lost_request_ids text[], ADD repeated_request_ids text[];
