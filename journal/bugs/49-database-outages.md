# Commits stopped until an operator acted

**Found by** the model testers for the database and the fleet.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| SIGTERM to a standby's postmaster, and a later failover | The server waited for its clients for ever, and refused the connection that reads its position. | The agent, and `up` for a single server, turn any shutdown into a fast one. | `failover::outages`, `system::database_directory` |
| A member with another database | It could write Patroni's `initialize` key first, and the other Patronis stopped their servers. | Only the leader writes the key, and Patroni starts only if it matches. | The tester's script; the order is a race |
| One member down, and a partition of 35 s | Patroni demoted the primary without etcd, which ended its trust. | Patroni cannot stop or demote a server. | `failover::outages` |
| An MTU black hole at the primary | Its small statuses counted as a sign of life, and both standbys gave up their trust for a copy. | Statuses do not count while both standbys have received none of the primary's newer WAL for 7 s. | `primary_is_replaced_if_only_its_statuses_reach_the_standbys` |

None of these changes who can win an election. The last one only starts one, like a failed disk.

## Cost

A status has one more field, which 488863d ignores. A primary that is cut off from its peers now runs until it hears of a later term, instead of about
20 s. It acknowledges nothing, but a direct client can read its old data.
