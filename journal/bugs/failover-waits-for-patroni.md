# A failover waited forever for Patroni

**Found by** the model tester for the core, in three forms. Commits stayed stopped, and `status` gave no reason.

| Trigger | Cause |
|---|---|
| A standby's disk is full during a failover, and then has space again | Patroni remembers the new `primary_conninfo` before it writes `postgresql.conf`, and does not repeat a write that fails. |
| A standby's etcd exits with a damaged WAL, and the primary fails later | It was restarted on the same data forever, so the two remaining members had no quorum. |
| A standby's Patroni hangs | Nothing checked that it acts. |

## Fix

The election has already permitted the promotion or the upstream, and the fence depends on neither program. So if the server has not changed after 5 s, the agent
requests the promotion or writes the setting itself, and repeats that every 5 s. Restarting the member was rejected, because it would end its trust while a peer is down.

An etcd that has exited ten times starts a new epoch, at most once a minute. Otherwise its member could lead without publishing that, and the peers' Patronis would keep pointing at the former primary.

**Tests:** `failover::failed_tools`.
