-- Called by ledger nodes of release 0.2.0, beside expire_requests_v2, which now expires the values too.
CREATE OR REPLACE PROCEDURE clonesafe.expire_unique_values(
    call_index integer, INOUT has_more boolean DEFAULT NULL
) LANGUAGE sql AS 'SELECT false';
