-- The caller of a credential and of a committed request. NULL means none, and matches every caller.

-- Commits queue behind a request for an exclusive lock. So the first lock waits for vacuum without
-- blocking them, and the second one gives way while a long reader, such as a backup, has a table.
LOCK clonesafe.credentials, clonesafe.authorized_requests, clonesafe.requests, clonesafe.unique_values
IN SHARE UPDATE EXCLUSIVE MODE;
DO $$
BEGIN
    LOOP
        BEGIN
            SET LOCAL lock_timeout = '200ms';
            -- In the order in which a function's transaction locks them.
            LOCK clonesafe.credentials, clonesafe.authorized_requests, clonesafe.requests, clonesafe.unique_values;
            SET LOCAL lock_timeout = 0;
            RETURN;
        EXCEPTION WHEN lock_not_available THEN
            PERFORM pg_sleep(1);
        END;
    END LOOP;
END $$;

ALTER TABLE clonesafe.credentials
    ADD caller text,
    -- The ticket of the last command that changed the caller.
    ADD caller_ticket bigint,
    ADD trusts_invocation_ids boolean;
ALTER TABLE clonesafe.authorized_requests ADD callers text[];
ALTER TABLE clonesafe.requests ADD caller text;
