-- The body of a DO block that runs a migration, and fails if that destroys data.
-- Tables and columns are compared by OID and number, so renames and type changes pass.
DECLARE
    script constant text := :script;
    owned_table record;
    has_rows boolean;
    snapshots jsonb[] := '{}';
    -- Evaluated before the script, which can drop a routine after calling it.
    may_truncate constant boolean := EXISTS (
        SELECT FROM (
            SELECT script UNION ALL
            SELECT prosrc FROM pg_proc
            WHERE has_schema_privilege(pronamespace, 'USAGE') AND pronamespace <> 'clonesafe_api'::regnamespace
        ) AS sources (source) WHERE source ~* '[[:<:]]truncate[[:>:]]');
    loss text;
BEGIN
    IF NOT current_setting('track_counts')::boolean THEN
        RAISE SQLSTATE 'CSDL0' USING MESSAGE = 'may delete rows, which is unknown while track_counts is off';
    END IF;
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

    EXECUTE script;
    -- A deferred trigger can delete rows too.
    SET CONSTRAINTS ALL IMMEDIATE;

    SELECT min(CASE
        WHEN NOT EXISTS (SELECT FROM pg_class WHERE oid = id) THEN
            format('drops %s %I', CASE kind WHEN 'S' THEN 'sequence' ELSE 'table' END, name)
        WHEN pg_stat_get_xact_tuples_deleted(id) <> deleted_count THEN format('deletes rows of table %I', name)
        -- A table can get its first row at any time, so only a change of its columns explains a new empty file.
        WHEN kind = 'r' AND pg_relation_filenode(id) <> filenode AND pg_relation_size(id) = 0 AND (
            had_rows OR column_versions = ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = id ORDER BY attnum)::text
        ) THEN format('truncates table %I', name)
        -- The catalogs show a rewrite, but a truncation may have deleted a row that was committed after the snapshot.
        WHEN kind = 'r' AND may_truncate AND pg_relation_filenode(id) <> filenode AND pg_relation_size(id) = 0 THEN
            format('truncates table %I, or rewrites that empty table while the file or a routine contains the word TRUNCATE', name)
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
