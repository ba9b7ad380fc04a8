CREATE OR REPLACE PROCEDURE clonesafe.set_paused(
    INOUT marker bigint[], ticket bigint, name text, should_pause boolean,
    INOUT is_applied boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_catalog();
    UPDATE clonesafe.functions SET is_paused = should_pause, pause_ticket = ticket
    WHERE function_name = name AND NOT is_deleted AND pause_ticket <= ticket;
    is_applied := FOUND;
    CALL clonesafe.commit_with_marker(marker);
END $$;
