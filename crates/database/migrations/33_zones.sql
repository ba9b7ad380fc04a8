-- A zone is empty for a node without --zone.
ALTER TABLE clonesafe.service_addresses
    ADD COLUMN zone text NOT NULL DEFAULT '',
    ADD COLUMN is_on_primary_machine boolean NOT NULL DEFAULT false;

-- Not a column of `hosts`, because an exclusive lock on that table could deadlock with a running commit.
CREATE TABLE clonesafe.host_zones (
    host_id text COLLATE "C" PRIMARY KEY,
    -- The row applies only to this epoch of the host.
    epoch bigint NOT NULL,
    zone text NOT NULL
);

DROP PROCEDURE clonesafe.announce_service_with_keys, clonesafe.register_hosts_with_keys, clonesafe.register_hosts;
