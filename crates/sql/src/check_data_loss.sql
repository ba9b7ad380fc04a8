-- The body of a DO block that fails if a migration has destroyed data since snapshot_tables.sql.
-- Tables and columns are compared by OID and number, so renames and type changes pass.
--
-- Both TRUNCATE and a rewrite give a table a new file, and the catalogs do not show which one ran.
-- So a new file passes only if the table's trigger would have refused a TRUNCATE during the whole script.
DECLARE
    snapshots jsonb;
    snapshot_cursor refcursor := 'clonesafe_snapshots';
    loss text;
    lacks_trigger boolean;
BEGIN
    FETCH snapshot_cursor INTO snapshots;
    SELECT description, is_unguarded AND is_owned AND trigger_version IS NULL INTO loss, lacks_trigger
    FROM jsonb_to_recordset(snapshots) AS snapshot (
        id oid, name text, kind text, filenode oid, is_owned boolean, deleted_count bigint,
        trigger_version xid, columns jsonb),
    LATERAL (SELECT kind = 'r' AND pg_relation_filenode(id) <> filenode AND NOT (
        current_setting('clonesafe.checks_data_loss') = 'on' AND EXISTS (
            SELECT FROM pg_trigger
            WHERE tgrelid = id AND tgname = 'clonesafe_refuse_truncation' AND xmin = trigger_version))
    ) AS new_file (is_unguarded),
    LATERAL (SELECT CASE
        -- A composite type holds data only through a table's column, an array, a domain or another type.
        WHEN kind = 'c' AND NOT EXISTS (
            WITH RECURSIVE users (type_id, is_stored) AS (
                SELECT reltype, false FROM pg_class WHERE oid = id
                UNION
                SELECT coalesce(relation.reltype, objid), relation.relkind IN ('r', 'p')
                FROM users JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = type_id
                LEFT JOIN pg_class AS relation ON classid = 'pg_class'::regclass AND relation.oid = objid
                WHERE classid = 'pg_type'::regclass OR relation.oid IS NOT NULL AND objsubid > 0)
            SELECT FROM users WHERE is_stored) THEN NULL
        WHEN NOT EXISTS (SELECT FROM pg_class WHERE oid = id) THEN
            format('drops %s %I', CASE kind WHEN 'S' THEN 'sequence' ELSE 'table' END, name)
        WHEN pg_stat_get_xact_tuples_deleted(id) <> deleted_count THEN format('deletes rows of table %I', name)
        WHEN is_unguarded THEN
            format('truncates table %I, or rewrites it without the trigger clonesafe_refuse_truncation', name)
        ELSE (
            SELECT min(format('drops column %I of %s %I', value, CASE kind WHEN 'c' THEN 'type' ELSE 'table' END, name))
            FROM jsonb_each_text(columns)
            WHERE key::smallint IN (SELECT attnum FROM pg_attribute WHERE attrelid = id AND attisdropped))
        END) AS losses (description)
    WHERE description IS NOT NULL ORDER BY description LIMIT 1;
    IF lacks_trigger THEN
        RAISE lock_not_available USING MESSAGE = format('a lock prevented the creation of a trigger, and the script %s', loss);
    ELSIF FOUND THEN
        RAISE SQLSTATE 'CSDL0' USING MESSAGE = loss;
    END IF;
END
