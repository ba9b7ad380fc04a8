-- Records that a function's deliveries wait for another cell. The period begins before the call, because a gateway
-- needs up to 7 s to detect an outage, and lasts until the next call.
CREATE OR REPLACE PROCEDURE clonesafe.record_queue_hold(INOUT marker bigint[], gateway_time timestamptz, name text)
LANGUAGE plpgsql AS $$
DECLARE
    now timestamptz := clonesafe.get_confirmed_time(gateway_time);
BEGIN
    IF EXISTS (SELECT FROM clonesafe.queue_holds WHERE function_name = name AND periods @> now + interval '1 s') THEN
        marker := NULL;
    ELSE
        INSERT INTO clonesafe.queue_holds AS stored
        VALUES (name, tstzmultirange(tstzrange(now - interval '8 s', now + interval '2 s')))
        ON CONFLICT (function_name) DO UPDATE
        SET periods = (stored.periods + excluded.periods) * tstzmultirange(tstzrange(now - interval '1 year', NULL));
    END IF;
    CALL clonesafe.commit_with_marker(marker);
END $$;
