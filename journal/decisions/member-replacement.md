# Replacing a member's machine

## Problem

A lost machine needed a successor with the same address. If the old one returned, two servers could acknowledge commits as one member.

## Rule

Each member has a generation. Agents tell each other of any higher one, so an interrupted replacement completes by itself. The new machine does nothing until both peers
report its list, which they do after fencing the old one. To the election it is then a member with an empty disk, so the elector did not change.

The command first checked only that both peers had data. It thus discarded a live primary with the only copy of 682 commits, and two concurrent commands
removed two machines. It now holds an advisory lock on both peers, and requires their trust while the old machine answers.

## The fence

The old machine must stop acknowledging commits even if its agent is paused. The options were compared by reasoning, not measured.

| Option | Verdict |
|---|---|
| Restart the survivors | They lose their trust, so commits stop until the new machine runs. |
| A generation in `synchronous_standby_names` | The setting would leave the command line, and `ALTER SYSTEM` could override it. |
| Reject the old address in `pg_hba.conf` | A machine's source address need not be the one on which it listens. |
| `ssl_ca_file` alone | The first choice, and wrong. PostgreSQL verifies only a certificate that is presented, and release 0.2.0 presents none. |
| Refuse to replace a machine that last ran 0.2.0 | An unreachable machine's release is unknown, and it can return with an older one. |
| **`ssl_ca_file`, and `clientcert` for replication** | Chosen, from the first replacement on. Operators' `pg_basebackup` then needs a member's certificate. |

After the reload, the agent ends each earlier process that is or can become the old machine's WAL sender. It reports the new list only with a later probe, because the
new machine is trusted once it reaches the reported LSN.

A replaced standby can still show a WAL receiver, which would confirm a stale read. The settings check that follows each statement therefore returns the member
list, and a node ignores answers from connections that predate it.

## The preferred zone

Preference decides only between equal positions, so it cannot lose WAL. For a handover, the primary ends its sessions and waits 40 ms and a round trip before it
resigns, so that both standbys have its last record. If the other standby wins all the same, the next attempt follows after twice the delay.

## Outages that still need an operator

| Outage | Why it stays |
|---|---|
| The successor fails before the former primary has caught up | A restarted member can have an old disk. Trusting it loses commits in the simulation. |
| The longest WAL has a gap, or its server fails on a copy too | That WAL can have the only copy of a commit, so only the operator may give it up. |

One is fixed. After `PREPARE TRANSACTION` and a restart of all members, the winner restarted with `max_prepared_transactions = 0`, and exited at that transaction.
After one such exit it is now promoted with its raised limits.
