-- Suspends the deliveries to each function that has a pending message in this database.
CREATE OR REPLACE PROCEDURE clonesafe.suspend_queues() LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.suspended_queues
    SELECT function_name FROM clonesafe.messages WHERE state = 'pending'
    UNION SELECT function_name FROM clonesafe.outbox WHERE kind = 'call'
    ON CONFLICT DO NOTHING;
END $$;
