-- Returns the epochs that a node's filter does not cover, in order. The last is the open one.
--
-- The filter has every key from filter_first_epoch to the epoch of filter_content_id. After a failover or
-- a restore, that ID may be unknown, and earlier epochs may exist again.
CREATE OR REPLACE FUNCTION clonesafe.list_unfiltered_epochs(filter_first_epoch bigint, filter_content_id uuid)
RETURNS bigint[] LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT ARRAY(
            SELECT epoch FROM clonesafe.key_epochs WHERE epoch < least(filter_first_epoch, last_epoch)
            ORDER BY epoch
        ) || ARRAY(SELECT epoch FROM clonesafe.key_epochs WHERE epoch > last_epoch ORDER BY epoch)
        FROM (
            SELECT coalesce((SELECT epoch FROM clonesafe.key_epochs WHERE content_id = filter_content_id), -1)
            OFFSET 0
        ) AS filter (last_epoch));
END $$;
