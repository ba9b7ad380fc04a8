-- A delayed or resent call never replaces the caller that one with a higher ticket has set.
CREATE OR REPLACE PROCEDURE clonesafe.set_credential_caller(
    INOUT marker bigint[], changed_ids text[], new_caller text, ticket bigint,
    INOUT is_applied boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.credential_revision SET revision = gen_random_uuid();
    UPDATE clonesafe.credentials SET caller = new_caller, caller_ticket = ticket
    WHERE access_key_id = ANY (changed_ids) AND coalesce(caller_ticket, 0) <= ticket;
    is_applied := FOUND;
    CALL clonesafe.commit_with_marker(marker);
END $$;
