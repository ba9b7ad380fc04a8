CREATE OR REPLACE PROCEDURE clonesafe.resume_messages(INOUT marker bigint[], name text) LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM clonesafe.suspended_queues WHERE function_name = name;
    CALL clonesafe.commit_with_marker(marker);
END $$;
