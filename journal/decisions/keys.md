# Keys

## Problem

The key ring was a file on each lease and ledger node. Rotating a key meant copying that file to every
node twice, once to accept the key and once to use it, with restarts in between. Image encryption and
secrets needed keys on the gateways too.

## Options

| Option | Why not |
|---|---|
| Files, reloaded on a signal | The operator still runs both phases by hand, and a node that misses one answers wrongly. |
| Derive version N of each key from one master key | No propagation at all, and safe across restores. But the master is in the same memory as the keys, so a rotation would recover from no leak. |
| **Random keys in one database row, encrypted with a root key** | Chosen. |

One procedure creates, loads and replaces the ring: it stores a higher revision and returns what is
stored, after replication. A plain `SELECT` could have given a node a key that a failover then loses.
The same call lets a running node write its ring back after a restore from an older backup.

## A rejection must not depend on the key version

A host sends a commit to a second ledger node when the first is slow, and treats a rejection as final.
An unknown key version used to be `INVALID_CREDENTIAL`. With rotation, a node that was paused through
one would reject a commit that the other node accepts, and the client would be told that nothing can
commit. It is now an unknown outcome. So is a credential from a replaced key.

## The external key service

A command that prints the key works with any service and adds no client library. Having the service
decrypt the ring itself would keep the root key out of the nodes, but they hold the decrypted ring anyway,
and each rotation would then depend on the service.

## Secrets

Sending secrets with lease renewals would have tied their age to the lease for free, but every host would
get every secret, and their total size could break renewals. Each loaded version polls for its own instead.
An environment variable was no option: it is part of the image.

`RLIMIT_CORE=0` does not stop a dump when `core_pattern` is a pipe. `PR_SET_DUMPABLE` does, but is reset by
`exec`, so PostgreSQL would lose it. A limit of 1 and an empty `coredump_filter` are both inherited.
