-- An attempt ID from this value is that of a message's delivery. It equals MIN_MESSAGE_ID.
CREATE OR REPLACE FUNCTION clonesafe.get_min_message_id() RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN 9223372032559808512;
