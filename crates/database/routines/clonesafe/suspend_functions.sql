-- Suspends the deliveries to these functions, until resume_messages.
CREATE OR REPLACE PROCEDURE clonesafe.suspend_functions(INOUT marker bigint[], names text[]) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.suspended_queues SELECT unnest(names) ORDER BY 1 ON CONFLICT DO NOTHING;
    CALL clonesafe.commit_with_marker(marker);
END $$;
