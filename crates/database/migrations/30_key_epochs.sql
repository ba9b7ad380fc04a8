-- Key epochs. See journal/decisions/key-epochs.md.
--
-- A key is a request ID or a unique value. Its primary key starts with the epoch of its commit, so
-- commits write only the rightmost part of each index.

-- The last row is the open epoch. The others are closed, and gain no key.
CREATE TABLE clonesafe.key_epochs (
    epoch bigint PRIMARY KEY,
    -- The retention clock when the epoch was opened and closed.
    first_tick integer NOT NULL,
    last_tick integer,
    -- The size of its partition's primary keys when it was opened.
    initial_index_bytes bigint NOT NULL DEFAULT 0,
    -- Drawn when the epoch is closed, so it identifies the keys of this epoch and of all earlier ones.
    -- The number does not, because a failover or a restore can repeat it with other keys.
    content_id uuid UNIQUE,
    -- Set when the epoch is sealed: filter_pages then has all of its keys.
    page_count integer
);
CREATE INDEX ON clonesafe.key_epochs (epoch) WHERE page_count IS NULL;

-- Epoch 0 has the keys of earlier releases.
ALTER TABLE clonesafe.requests RENAME TO legacy_requests;
ALTER TABLE clonesafe.unique_values RENAME TO legacy_values;
DROP TRIGGER queue_for_backfill ON clonesafe.legacy_requests;
-- unique_values_sweep stays, because dropping it could deadlock with the expiry of release 0.2.0.
INSERT INTO clonesafe.key_epochs
SELECT 0, 0, clonesafe.get_retention_tick(), 0, gen_random_uuid()
WHERE EXISTS (SELECT FROM clonesafe.legacy_requests) OR EXISTS (SELECT FROM clonesafe.legacy_values);
INSERT INTO clonesafe.key_epochs VALUES (1000000, clonesafe.get_retention_tick());

-- In these three tables, partition N holds the epochs from N * 1000000.
CREATE TABLE clonesafe.epoch_requests (
    epoch bigint,
    LIKE clonesafe.legacy_requests INCLUDING DEFAULTS INCLUDING STORAGE,
    PRIMARY KEY (epoch, function_name, request_id)
) PARTITION BY RANGE (epoch);
CREATE INDEX ON clonesafe.epoch_requests (retention_tick, committed_at);
CREATE TRIGGER queue_for_backfill AFTER INSERT ON clonesafe.epoch_requests
FOR EACH ROW WHEN (NEW.attempt_id = 0) EXECUTE FUNCTION clonesafe.queue_for_backfill();

CREATE TABLE clonesafe.epoch_values (
    epoch bigint,
    LIKE clonesafe.legacy_values,
    PRIMARY KEY (epoch, hash)
) PARTITION BY RANGE (epoch);

-- What ledger nodes load into their filters. It can be computed again from the keys.
CREATE TABLE clonesafe.filter_pages (
    epoch bigint,
    page_index integer,
    -- The last request key and the last unique value in this page or an earlier one.
    last_function_name text COLLATE "C" NOT NULL,
    last_request_id text COLLATE "C" NOT NULL,
    last_hash uuid,
    checksum bytea NOT NULL,
    -- 6 bytes for each key.
    short_hashes bytea NOT NULL,
    PRIMARY KEY (epoch, page_index)
) PARTITION BY RANGE (epoch);
ALTER TABLE clonesafe.filter_pages ALTER short_hashes SET STORAGE EXTERNAL;
CREATE TABLE clonesafe.filter_pages_0 PARTITION OF clonesafe.filter_pages FOR VALUES FROM (0) TO (1);

-- The range of commit times in each span of ticks that has requests. It can be computed again from them.
CREATE TABLE clonesafe.tick_spans (
    first_tick integer NOT NULL,
    last_tick integer PRIMARY KEY,
    min_commit_time timestamptz,
    max_commit_time timestamptz
);

-- Keys expire by leaving these two views. Their partition is dropped later.
CREATE VIEW clonesafe.unique_values AS
SELECT * FROM (
    SELECT 0::bigint AS epoch, * FROM clonesafe.legacy_values UNION ALL TABLE clonesafe.epoch_values
) AS stored WHERE retention_tick > (SELECT expired_tick FROM clonesafe.retention);

-- With `+ 0`, no plan searches for a key through the index of ticks, even while the table is empty.
CREATE VIEW clonesafe.unexpired_requests AS
SELECT * FROM (
    SELECT 0::bigint AS epoch, * FROM clonesafe.legacy_requests UNION ALL TABLE clonesafe.epoch_requests
) AS stored WHERE retention_tick + 0 > (SELECT expired_tick FROM clonesafe.retention);

-- The join lets a query for one request ID probe the primary key in each epoch.
CREATE VIEW clonesafe.requests AS
SELECT committed_at, generation, version_id, deadline_unix_ms, batch_index, entry_count, is_cold_start,
    function_name, request_id, fingerprint, encrypted_response, retention_tick, host_id,
    canonical_fingerprint, attempt_id, caller
FROM clonesafe.key_epochs JOIN clonesafe.unexpired_requests USING (epoch);

-- Commits insert through this view, which rotate_entry_table replaces.
CREATE VIEW clonesafe.open_entries AS TABLE ONLY clonesafe.ledger_entries;

-- Whoever could read the renamed tables can read their views.
DO $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT format('GRANT SELECT %s ON clonesafe.%I TO %s', column_list, view_name,
            CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM (VALUES ('clonesafe.legacy_requests'::regclass, 'requests'),
            ('clonesafe.legacy_values', 'unique_values')) AS renamed (table_id, view_name),
        LATERAL (
            SELECT '', relacl FROM pg_class WHERE oid = table_id
            UNION ALL
            SELECT format('(%I)', attname), attacl FROM pg_attribute WHERE attrelid = table_id AND attnum > 0
        ) AS granted (column_list, privileges), aclexplode(privileges)
        WHERE privilege_type = 'SELECT'
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

ALTER TABLE clonesafe.authorized_requests
    ADD filter_first_epoch bigint, ADD filter_content_id uuid,
    ADD match_keys integer[], ADD match_epochs bigint[];

DROP FUNCTION clonesafe.find_orphan_entries, clonesafe.insert_unique_values, clonesafe.release_unique_values;
