-- Part of a gateway's poll of the clock. While it is false, the relay sends no statement.
CREATE OR REPLACE FUNCTION clonesafe.has_relay_work() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM clonesafe.messages) OR EXISTS (SELECT FROM clonesafe.outbox)
        OR EXISTS (SELECT FROM clonesafe.feeds) OR EXISTS (SELECT FROM clonesafe.suspended_queues)
        OR EXISTS (SELECT FROM clonesafe.forwarded_messages) OR EXISTS (SELECT FROM clonesafe.message_receipts);
END $$;
