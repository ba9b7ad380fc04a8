-- With session_replication_role = replica, neither guard_commit nor a foreign key's trigger fires.
CREATE OR REPLACE FUNCTION clonesafe.check_replication_role() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('session_replication_role') = 'replica' THEN
        RAISE operator_intervention USING CONSTRAINT = 'session_replication_role',
            MESSAGE = 'a function''s SQL cannot be fenced while session_replication_role is replica';
    END IF;
END $$;
