-- An erasure leaves no bytes, a commit that stores no response has 8, and every ciphertext is longer.
CREATE OR REPLACE FUNCTION clonesafe.is_response_erased(encrypted_response bytea) RETURNS boolean
LANGUAGE sql IMMUTABLE AS 'SELECT octet_length(encrypted_response) <= 8';
