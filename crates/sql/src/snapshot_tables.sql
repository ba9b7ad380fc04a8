-- The body of a DO block that records what check_data_loss.sql compares. A cursor holds the record,
-- because a script can reset every setting.
DECLARE
    snapshots jsonb;
    snapshot_cursor refcursor := 'clonesafe_snapshots';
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
    WHERE relkind IN ('r', 'p', 'S', 'c') AND relpersistence <> 't' AND (
        pg_has_role(relowner, 'MEMBER') OR has_table_privilege(oid, 'DELETE, TRUNCATE')
        OR relnamespace IN (SELECT oid FROM pg_namespace WHERE pg_has_role(nspowner, 'MEMBER'))
        OR oid IN ('pg_largeobject'::regclass, 'pg_largeobject_metadata'::regclass));
    OPEN snapshot_cursor FOR SELECT snapshots;
    SET LOCAL clonesafe.checks_data_loss = 'on';
END
