-- The body of a DO block that runs a migration, and fails if that destroys data.
-- Tables and columns are compared by OID and number, so renames and type changes pass.
DECLARE
    owned_table record;
    has_rows boolean;
    snapshots jsonb[];
    locked_table oid;
    locked_tables oid[] := '{}';
    rewritten_tables oid[];
    loss text;
BEGIN
    IF NOT current_setting('track_counts')::boolean THEN
        RAISE SQLSTATE 'CSDL0' USING MESSAGE = 'may delete rows, which is unknown while track_counts is off';
    END IF;
    LOOP
        BEGIN
            FOREACH locked_table IN ARRAY locked_tables LOOP
                EXECUTE format('LOCK TABLE ONLY %s', locked_table::regclass);
            END LOOP;
            snapshots := '{}';
            FOR owned_table IN
                SELECT oid::regclass AS id, relname, relkind, relnamespace, relfilenode FROM pg_class
                WHERE relkind IN ('r', 'p', 'S') AND relpersistence <> 't' AND (
                    pg_has_role(relowner, 'MEMBER') OR has_table_privilege(oid, 'DELETE, TRUNCATE')
                    OR relnamespace IN (SELECT oid FROM pg_namespace WHERE pg_has_role(nspowner, 'MEMBER')))
            LOOP
                has_rows := owned_table.relkind = 'r' AND pg_relation_size(owned_table.id) > 0;
                IF has_rows AND has_table_privilege(owned_table.id, 'SELECT') AND NOT row_security_active(owned_table.id)
                    AND has_schema_privilege(owned_table.relnamespace, 'USAGE')
                THEN
                    -- The rollback releases the lock, which the script might otherwise have to upgrade.
                    BEGIN
                        EXECUTE format('SELECT EXISTS (SELECT FROM ONLY %s)', owned_table.id) INTO has_rows;
                        RAISE no_data_found;
                    EXCEPTION WHEN no_data_found THEN
                    END;
                END IF;
                snapshots := snapshots || jsonb_build_object(
                    'id', owned_table.id::oid, 'name', owned_table.relname, 'kind', owned_table.relkind, 'had_rows', has_rows,
                    'deleted_count', pg_stat_get_xact_tuples_deleted(owned_table.id),
                    'filenode', owned_table.relfilenode,
                    'column_versions', ARRAY(
                        SELECT xmin FROM pg_attribute WHERE attrelid = owned_table.id ORDER BY attnum)::text,
                    'columns', (
                        SELECT jsonb_object_agg(attnum, attname) FROM pg_attribute
                        WHERE attrelid = owned_table.id AND attnum > 0 AND NOT attisdropped AND attgenerated = ''));
            END LOOP;

            EXECUTE :script;
            -- A deferred trigger can delete rows too.
            SET CONSTRAINTS ALL IMMEDIATE;

            -- Such a table may have got its first row between its snapshot and a truncation.
            rewritten_tables := ARRAY(
                SELECT id FROM jsonb_to_recordset(to_jsonb(snapshots)) AS snapshot (id oid, kind text, had_rows boolean, filenode oid)
                WHERE kind = 'r' AND NOT had_rows AND id <> ALL (locked_tables)
                    AND CASE WHEN pg_relation_filenode(id) <> filenode THEN pg_relation_size(id) = 0 END);
            EXIT WHEN rewritten_tables = '{}';
            RAISE SQLSTATE 'CSDL1';
        EXCEPTION WHEN SQLSTATE 'CSDL1' THEN
            locked_tables := locked_tables || rewritten_tables;
        END;
    END LOOP;

    SELECT min(CASE
        WHEN NOT EXISTS (SELECT FROM pg_class WHERE oid = id) THEN
            format('drops %s %I', CASE kind WHEN 'S' THEN 'sequence' ELSE 'table' END, name)
        WHEN pg_stat_get_xact_tuples_deleted(id) <> deleted_count THEN format('deletes rows of table %I', name)
        -- A truncation is refused even of an empty table, so that the file also fails in a test database.
        WHEN kind = 'r' AND pg_relation_filenode(id) <> filenode AND pg_relation_size(id) = 0 AND (
            had_rows OR column_versions = ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = id ORDER BY attnum)::text
        ) THEN format('truncates table %I', name)
        ELSE (
            SELECT min(format('drops column %I of table %I', value, name)) FROM jsonb_each_text(columns)
            WHERE key::smallint IN (SELECT attnum FROM pg_attribute WHERE attrelid = id AND attisdropped))
        END) INTO loss
    FROM jsonb_to_recordset(to_jsonb(snapshots))
        AS snapshot (id oid, name text, kind text, had_rows boolean, deleted_count bigint,
            filenode oid, column_versions text, columns jsonb);
    IF loss IS NOT NULL THEN
        RAISE SQLSTATE 'CSDL0' USING MESSAGE = loss;
    END IF;
END
