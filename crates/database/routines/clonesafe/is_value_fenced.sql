-- Returns whether the key of a unique value, stored at key_tick, is a fence. See reserve_unique_values.
-- It also reads expired tags, so that an expiry after the key's search changes nothing.
CREATE OR REPLACE FUNCTION clonesafe.is_value_fenced(key_hash uuid, key_tick integer) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
    key_bytes bytea := uuid_send(key_hash);
    tag_hash uuid := encode(set_byte(key_bytes, 15, get_byte(key_bytes, 15) # 1), 'hex');
BEGIN
    RETURN EXISTS (
        SELECT FROM clonesafe.key_epochs, LATERAL (
            SELECT retention_tick FROM clonesafe.epoch_values WHERE epoch = key_epochs.epoch AND hash = tag_hash OFFSET 0
        ) AS tag WHERE tag.retention_tick >= key_tick);
END $$;
