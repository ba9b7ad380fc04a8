-- Returns once every commit that has not seen the new row has ended.
CREATE OR REPLACE PROCEDURE clonesafe.enable_feed(INOUT marker bigint[], name text) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.feeds VALUES (name) ON CONFLICT DO NOTHING;
    COMMIT;
    FOR attempt_number IN 1..10 LOOP
        BEGIN
            -- A commit reads feeds while it holds a lock on this table. New commits queue behind this request.
            SET LOCAL lock_timeout = '250ms';
            LOCK clonesafe.key_epochs IN EXCLUSIVE MODE;
            EXIT;
        EXCEPTION WHEN lock_not_available THEN
            IF attempt_number = 10 THEN
                RAISE lock_not_available
                    USING MESSAGE = 'a commit is still running that may miss the feed; enable the feed again';
            END IF;
            PERFORM pg_sleep(0.25);
        END;
    END LOOP;
    COMMIT;
    CALL clonesafe.commit_with_marker(marker);
END $$;
