CREATE OR REPLACE PROCEDURE clonesafe.delete_delivered_messages(
    outcomes text[], function_names text[], request_ids text[], attempt_ids bigint[]
) LANGUAGE plpgsql AS $$
BEGIN
    FOR index IN 1..cardinality(outcomes) LOOP
        CONTINUE WHEN outcomes[index] <> 'committed' OR attempt_ids[index] < clonesafe.get_min_message_id();
        DELETE FROM clonesafe.messages
        WHERE function_name = function_names[index] AND request_id = request_ids[index]
            AND message_id = attempt_ids[index];
    END LOOP;
END $$;
