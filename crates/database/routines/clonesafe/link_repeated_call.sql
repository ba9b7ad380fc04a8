-- Adds repeated_id to the message of a lost execution, unless that is committed.
CREATE OR REPLACE PROCEDURE clonesafe.link_repeated_call(INOUT marker bigint[], name text, id text, repeated_id text)
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.messages SET repeated_request_ids = array_remove(repeated_request_ids, repeated_id) || repeated_id
    WHERE function_name = name AND request_id = id AND conflict_id = 0;
    CALL clonesafe.commit_with_marker(marker);
END $$;
