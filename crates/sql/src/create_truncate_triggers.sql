-- Gives each of the role's tables the trigger that check_data_loss.sql relies on. Creating one blocks
-- the table's writers until the commit, so each has its own transaction, and the trigger is permanent.
DO $$
DECLARE
    table_id regclass;
BEGIN
    FOR table_id IN
        SELECT oid FROM pg_class
        WHERE relkind = 'r' AND relpersistence <> 't' AND pg_get_userbyid(relowner) = current_user AND NOT EXISTS (
            SELECT FROM pg_trigger
            WHERE tgrelid = pg_class.oid AND tgname = 'clonesafe_refuse_truncation' AND tgenabled = 'A')
    LOOP
        BEGIN
            EXECUTE format($sql$
                CREATE OR REPLACE TRIGGER clonesafe_refuse_truncation BEFORE TRUNCATE ON %1$s
                WHEN (current_setting('clonesafe.checks_data_loss', true) = 'on')
                EXECUTE FUNCTION clonesafe_api.refuse_truncation();
                ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER clonesafe_refuse_truncation$sql$, table_id);
        -- The table is locked, dropped or inaccessible. Without the trigger, a script may not replace its file.
        EXCEPTION WHEN lock_not_available OR deadlock_detected OR syntax_error_or_access_rule_violation THEN
        END;
        COMMIT;
    END LOOP;
END $$
