-- Reconciles a restored cell with the others. See journal/decisions/restored-cells.md.

-- In cell 0: the cells whose state merge_cell has yet to apply, since a restore or since this migration.
CREATE TABLE clonesafe.unmerged_cells (
    cell_index integer PRIMARY KEY,
    -- The catalog_revision of the restored backup. A cell with a higher one has later changes.
    backup_revision bigint[]
);

-- In another cell: the versions that are revoked only because a restored catalog lacks them.
CREATE TABLE clonesafe.lost_versions (version_id bigint PRIMARY KEY);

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

-- It gains a parameter with a default.
DROP PROCEDURE IF EXISTS clonesafe.form_cell(bigint[], bigint, integer, integer);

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
    -- With caller and source_request_id, it names the same call in every execution of the staging request.
    source_index integer,
    function_name text COLLATE "C",
    request_id text COLLATE "C",
    caller text NOT NULL,
    source_request_id text COLLATE "C",
    PRIMARY KEY (function_name, request_id, message_id)
) WITH (vacuum_truncate = false);
CREATE INDEX ON clonesafe.message_receipts (source_cell, retention_tick);
CREATE INDEX ON clonesafe.message_receipts (source_request_id, source_index);

-- They gain parameters with defaults.
DROP PROCEDURE IF EXISTS clonesafe.claim_outbox, clonesafe.enqueue_messages;

-- For a staged call, a digest of its source, which is the same in every execution of the staging request, unlike its
-- default request ID. It is the source_request_id of the messages that its delivery stages.
ALTER TABLE clonesafe.messages ADD origin text;
