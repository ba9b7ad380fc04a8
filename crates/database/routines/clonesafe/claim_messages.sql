-- Returns a function's messages that have been due for min_age_s, apart from running_ids, unless another
-- relay holds its lease. The caller keeps the lease while it has a message. No message's row is changed.
-- It skips a message whose cancellation is in this cell's outbox.
--
-- The marker is the replication barrier: no message is delivered that a failover can still lose.
CREATE OR REPLACE PROCEDURE clonesafe.claim_messages(
    INOUT marker bigint[], gateway_time timestamptz, own_relay_id bigint, name text, running_ids bigint[],
    min_age_s integer, max_count integer, max_bytes bigint,
    INOUT has_other_relay boolean DEFAULT false, INOUT request_ids text[] DEFAULT NULL,
    INOUT message_ids bigint[] DEFAULT NULL, INOUT revisions integer[] DEFAULT NULL,
    INOUT failure_counts integer[] DEFAULT NULL, INOUT refusal_counts integer[] DEFAULT NULL,
    INOUT ages_s double precision[] DEFAULT NULL, INOUT qualifiers integer[] DEFAULT NULL,
    INOUT callers text[] DEFAULT NULL, INOUT encrypted_payloads bytea[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    lease_duration CONSTANT interval := '3 s';
    now timestamptz := clonesafe.get_confirmed_time(gateway_time);
    lease clonesafe.queue_leases;
    held_periods tstzmultirange := periods FROM clonesafe.queue_holds WHERE function_name = name;
BEGIN
    -- A lease from the future is from before a step of the clock.
    SELECT * INTO lease FROM clonesafe.queue_leases
    WHERE function_name = name AND renewed_at BETWEEN now - lease_duration AND now + lease_duration;
    has_other_relay := FOUND AND lease.relay_id <> own_relay_id;
    -- No relay can renew a lease while the database stalls, so its holder gets 2 s more in which it answers.
    IF NOT FOUND THEN
        UPDATE clonesafe.queue_leases
        SET contested_at = CASE WHEN contested_at BETWEEN now - interval '4 s' AND now + interval '1 s'
            THEN contested_at ELSE now END
        WHERE function_name = name AND relay_id <> own_relay_id
            AND renewed_at NOT BETWEEN now - lease_duration AND now + lease_duration
            AND (contested_at BETWEEN now - interval '4 s' AND now - interval '2 s') IS NOT TRUE;
        has_other_relay := FOUND;
    END IF;
    IF NOT has_other_relay THEN
        SELECT array_agg(request_id), array_agg(message_id), array_agg(revision), array_agg(failure_count),
            array_agg(refusal_count), array_agg(clonesafe.measure_message_age(first_due_at, now, held_periods)),
            array_agg(qualifier), array_agg(caller), array_agg(encrypted_payload)
        INTO request_ids, message_ids, revisions, failure_counts, refusal_counts, ages_s, qualifiers,
            callers, encrypted_payloads
        FROM (
            SELECT *, sum(octet_length(encrypted_payload)) OVER (ROWS UNBOUNDED PRECEDING) AS byte_count FROM (
                SELECT * FROM clonesafe.messages
                WHERE function_name = name AND state = 'pending' AND due_at <= now - min_age_s * interval '1 s'
                    AND message_id NOT IN (SELECT unnest(running_ids))
                    AND NOT EXISTS (SELECT FROM clonesafe.suspended_queues WHERE function_name = name)
                    AND (
                        SELECT true FROM clonesafe.outbox
                        WHERE function_name = name AND request_id = messages.request_id AND kind = 'cancellation'
                        LIMIT 1) IS NULL
                ORDER BY due_at LIMIT max_count
            ) AS due
        ) AS counted WHERE byte_count <= max_bytes;

        IF message_ids IS NULL AND running_ids = '{}' THEN
            DELETE FROM clonesafe.queue_leases WHERE function_name = name AND relay_id = own_relay_id;
        ELSIF (lease.renewed_at > now - lease_duration / 3) IS NOT TRUE THEN
            INSERT INTO clonesafe.queue_leases AS stored VALUES (name, own_relay_id, now)
            ON CONFLICT (function_name) DO UPDATE SET relay_id = own_relay_id, renewed_at = now, contested_at = NULL
            WHERE stored.relay_id = own_relay_id
                OR stored.renewed_at NOT BETWEEN now - lease_duration AND now + lease_duration;
            has_other_relay := NOT FOUND;
        END IF;
    END IF;
    IF has_other_relay OR message_ids IS NULL THEN
        SET LOCAL synchronous_commit = off;
        marker := NULL;
        message_ids := NULL;
    ELSE
        CALL clonesafe.commit_with_marker(marker);
    END IF;
END $$;
