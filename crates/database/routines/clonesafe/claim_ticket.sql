CREATE OR REPLACE PROCEDURE clonesafe.claim_ticket(
    INOUT marker bigint[], claimed_ticket bigint, name text, new_claim_id bigint,
    INOUT is_claimed boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE clonesafe.tickets SET claim_id = new_claim_id
    WHERE ticket = claimed_ticket AND function_name = name
        AND coalesce(claim_id, new_claim_id) = new_claim_id;
    is_claimed := FOUND;
    CALL clonesafe.commit_with_marker(marker);
END $$;
