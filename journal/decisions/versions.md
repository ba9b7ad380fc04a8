# Versions, traffic and revocation

Times are from a shared 32-core machine with a load average near 100, so they are upper bounds.

## Fencing a revoked version

Once `revoke` returns, no worker of the version may commit, and a partitioned host hears nothing.

| Option | Cost for each commit | Result |
|---|---|---|
| The commit reads the version's state | One read | Not built. It is the check without a lock that lost the race in [fence.md](fence.md). |
| The commit locks the version's row `FOR SHARE` | A lock on one row that all commits share | New share locks pass a waiting update. With only 8 clients that each held the row for 5 ms, an update waited 174, 215 and 515 ms. |
| A shared advisory lock on the version | One more statement for each batch | Not built. The lock is fair, but every other user of the fence would have to take it too. |
| **The slot row records its version, and the revoker clears those rows** | One comparison on a row that is already locked | `revoke` took 1.5, 2.1 and 2.1 s for 150,000 slot rows on 1,000 hosts, including its 0.6 s wait for gateways. |

Three details were needed:

- A grant that has read the old state can insert a slot row that the revoker does not see. The
  revoker first commits the state and then takes each host's advisory lock, which grants already
  share. Without that lock, the test commits a write after the revocation.
- Commit batches mix functions. One transaction over all slot rows would stall every function until
  its end, so each host gets its own, and only the last commit waits for replication.
- The commit's version comes from the host. The slot row binds it at the grant.

The new comparison broke two negative controls of the generation fence. They called the services with
version 0, so the version check rejected their commits, and their positive twins had begun to pass
for that wrong reason. Both now name the real version.

## Ordering commands

Before, the highest version ID stayed current, which cannot express a rollback. A compare-and-set on
the current version would let a slow deploy defeat the rollback that an operator started after it,
and a resent call would apply again after a change from A to B to A. Each command now takes a ticket
when it starts, and a setting accepts only a higher one. A deleted function keeps its row for the same
reason. A seeded test delivers each call twice, in random order.

A first draft had a revision row, so that nodes could skip reading an unchanged catalog. It was
dropped: the whole read takes 9 to 14 ms for 1,000 functions with 100,000 versions.

## Enough hosts

The earlier rule switched 60 s after the first host was ready. The host that builds an image is ready
at once, so a transfer of over a minute would have moved a whole fleet's traffic to one host. A fixed
share fails differently: 90% of three hosts is all of them, and one dead host blocks every deploy.

The rule in [versions.md](../../docs/functions/versions.md#how-traffic-moves) measures time without progress
instead of total time, and has a floor of half of the outgoing version's hosts. Silent hosts count
toward that floor for one lease period, because hosts that are busy with a download can miss pings.
The price is that a deploy waits those 10 s when most hosts have just died.

## Version numbers

Stored responses hold the version ID, and a replay must name the number. Encoding the number in the
ID needs it before the build, so every failed build would leave a gap. A column in each request row
costs space for a week of requests. The gateway instead finds the number in its routing table, or in
a cache in front of the database for an inactive version.

## Revoking the current version

Falling back to the previous version automatically would keep the function available. But images
hold signing keys, and the previous one probably holds the same key. The function refuses new
requests instead, and the command prints the way out.
