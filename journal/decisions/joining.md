# Joining, certificates and draining

## The problem

Each node's key and certificate were created on one machine and copied by hand. They never expired
and could not be revoked, the authority's key lay in a file, and every host listed every service
address. That does not work for 400 hosts.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the authority's key is | Derived from a key of the key ring | A table of wrapped keys needs its own rotation, re-encryption and backup rules. A fixed root with rotating intermediates never rotates the key that matters. |
| How service nodes get certificates | They sign their own | They hold the root key, so a join protocol would protect nothing, and would order their starts. |
| How a token authenticates the cluster | It contains the authority's public key, and the join is ordinary TLS | A MAC over the response survives rotations, but is a protocol of our own. |
| How a rotation reaches a host that is cut off | Earlier authorities endorse the new one in each chain | Distributing the new key first needs every host's confirmation, so one offline host blocks it. |
| When the old authority ends | When no host, token or service row depends on it | After a fixed 7 days, a leaked key stays valid although every host renewed within seconds. |
| Which version a host depends on | The one that it reports after saving it | With the one that was signed, a lost response locks the host out. |
| Revocation on open connections | An atomic load before each read and write | A check in each handler misses open streams, and the client's side. |
| How hosts follow the cluster | A poll with a digest every 1 to 2 s, answered from memory | In the lease renewal, it would stop for a drained host. A stream hides a stalled replica. |
| Configuration files | TOML fields become arguments, by reflection on `clap` | A second structure repeats each name, default and check. |

A host keeps its key across renewals. A new key at each renewal needs a hand-over that survives a
crash, and a thief of the old key could perform it too.

## What a first design missed

- A revocation list alone leaves a window: a fenced host registers again within milliseconds, before
  the lease node has polled. `register_host` therefore checks the host's state under the same lock.
- A revoked host may still have its join token, and could return under another name. Revoking a host
  revokes that token.
- A removed host's certificate is valid for days, and could act for the next host of that name. Its
  key goes on the revocation list too.
- A drained host has no lease, so it does not learn that a version is revoked. It drops its images.
- SIGTERM during a registration left a lease that the host did not know of, so `remove` failed for
  10 s. A drain now waits up to 1 s for that answer.
- A gateway that closes idle connections at SIGTERM races with the next request. It answers with
  `Connection: close` during a delay instead.

## Measurements

Test builds on a 32-core virtual machine that other work overloaded; one run each.

| Measure | Result |
|---|---|
| 1,000 joins at once on one gateway, from tasks of one process, with two synced files each | 3.8 s |
| `keys rotate certificate`, and then until two hosts had confirmed new certificates | 3.2 s and 3.3 s |
| From SIGTERM to exit under load: lease, ledger, host, gateway | 0.05 to 0.08 s, 0.5 to 1.6 s, 0.9 to 1.1 s, 5.1 s |
| The deployment guide on four network namespaces: a rotation, a restart of all eight nodes and a drain, under 16 clients that follow `/healthz` and never retry | 10,864 requests, none failed; the slowest took 2.3 s |
