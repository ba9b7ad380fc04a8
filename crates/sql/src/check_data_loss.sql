-- The body of a DO block that runs a migration, and fails if that destroys data.
-- Tables and columns are compared by OID and number, so renames and type changes pass.
--
-- Both TRUNCATE and a rewrite give a table a new file, and the catalogs do not show which one ran.
-- So a new file passes only if the table's trigger would have refused a TRUNCATE during the whole script.
DECLARE
    snapshots jsonb;
    loss text;
    lacks_trigger boolean;
BEGIN
    IF NOT current_setting('track_counts')::boolean THEN
        RAISE SQLSTATE 'CSDL0' USING MESSAGE = 'may delete rows, which is unknown while track_counts is off';
    END IF;
    SELECT jsonb_agg(jsonb_build_object(
        'id', oid, 'name', relname, 'kind', relkind, 'filenode', relfilenode,
        'is_owned', pg_get_userbyid(relowner) = current_user,
        'deleted_count', pg_stat_get_xact_tuples_deleted(oid),
        'trigger_version', (
            SELECT xmin FROM pg_trigger
            WHERE tgrelid = pg_class.oid AND tgname = 'clonesafe_refuse_truncation' AND tgenabled = 'A'),
        'columns', (
            SELECT jsonb_object_agg(attnum, attname) FROM pg_attribute
            WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '')))
    INTO snapshots FROM pg_class
    WHERE relkind IN ('r', 'p', 'S') AND relpersistence <> 't' AND (
        pg_has_role(relowner, 'MEMBER') OR has_table_privilege(oid, 'DELETE, TRUNCATE')
        OR relnamespace IN (SELECT oid FROM pg_namespace WHERE pg_has_role(nspowner, 'MEMBER')));
    SET LOCAL clonesafe.checks_data_loss = 'on';

    EXECUTE :script;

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
        WHEN NOT EXISTS (SELECT FROM pg_class WHERE oid = id) THEN
            format('drops %s %I', CASE kind WHEN 'S' THEN 'sequence' ELSE 'table' END, name)
        WHEN pg_stat_get_xact_tuples_deleted(id) <> deleted_count THEN format('deletes rows of table %I', name)
        WHEN is_unguarded THEN
            format('truncates table %I, or rewrites it without the trigger clonesafe_refuse_truncation', name)
        ELSE (
            SELECT min(format('drops column %I of table %I', value, name)) FROM jsonb_each_text(columns)
            WHERE key::smallint IN (SELECT attnum FROM pg_attribute WHERE attrelid = id AND attisdropped))
        END) AS losses (description)
    WHERE description IS NOT NULL ORDER BY description LIMIT 1;
    IF lacks_trigger THEN
        RAISE lock_not_available USING MESSAGE = format('a lock prevented the creation of a trigger, and the script %s', loss);
    ELSIF FOUND THEN
        RAISE SQLSTATE 'CSDL0' USING MESSAGE = loss;
    END IF;
END
