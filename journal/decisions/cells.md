# Cells

## Problem

One primary takes every commit, and a week of request IDs at the target rate needs about 8 TB on each
member. The cluster had to split without a transaction across databases, and without a cost for one cell.

## A cell is a whole cluster

| Option | Outcome |
|---|---|
| One key ring and one certificate authority for all cells | Not built. A new cell's nodes would have to wait for a copy of the ring instead of generating one. A rotation needs two copies in order, and the join service, the revocation list and the set of trusted authorities all become unions over databases that can be down. |
| Each cell has its own ring, and a gateway is a member of each | Built. Membership, routing, the image swarm and the failover code are unchanged, with one instance for each cell. A host cannot reach another cell's nodes, so it cannot carry a generation there. It costs two ports for each cell on a gateway, the re-encryption of secrets in the copy, and a hop for reservations. |

The marker log and the view of the primary were process-wide. They are now kept for each database URL.

## The catalog is copied as a snapshot

Repeating each command in each cell needs recovery for every command, and an order between two gateways.
Logical replication needs slots that survive failovers. Instead, `export_catalog` numbers a snapshot under a
row lock, and `import_catalog` ignores a lower number. A command copies before it returns, and each gateway compares digests twice a
second. No trigger or counter runs in a cluster with one cell.

- Fencing only the revoked versions that have live slots at the import was wrong: a takeover in flight is
  invisible there. The import records each newly revoked version, until a gateway has run `revoke_version` for it.
- `retained_until` is not copied, or a qualifier would need cell 0.
- A restore raises `first_version_id`, below which unknown versions count as revoked. In a restored cell
  that would refuse every build, so the import overwrites it with the catalog's.
- A management route is refused with several cells until it is listed in `control/src/http/cells.rs`.

## An existing cluster

Spreading its functions would be a bucket move. Leaving them in cell 0 changes no request's cell, and uses
the placement that functions with SQL need anyway. Only later functions use all cells.

Gateways do not form cells by themselves: an empty database in the place of a lost one would be adopted, and
every retry would execute again.

## Unique values

A reservation is two neighboring keys in the home's `epoch_values`: the value's, and a tag that says that it
is no commit. It needs no table and no change of the commit, and gets the filter, the rotation and the expiry.

| Option | Outcome |
|---|---|
| A reservation belongs to a request ID for the retention period | Built first, and wrong: an order number whose first request was refused stayed refused. |
| A refused request releases its reservations | Unsafe. B is told that nothing was committed because A holds a value; A releases it; a delayed copy of B's commit succeeds. A crash also releases nothing. |
| The next claimant waits for the holder's deadline | Safety would depend on a clock. |
| The next claimant fences the value in all other cells | Built. Only a committed value refuses a request, so every refusal is final. |

Let E commit in cell b and F in cell c. E reads b's first free key before it searches and fences c's, and F
does the reverse. If both commit, each search saw no commit and fenced an earlier key than the other's read
returned. So each search precedes the other's read, which is a cycle. Concurrent takeovers can both fail, and retry after a random delay of up to 25 ms.

A restore loses a home's reservations. Rebuilding them would decrypt every response of the other cells since
the backup, while the restored one waits. Instead, it answers no claimant as the first for one retention period, so each takes its value over.

A host has only four commit batches in flight, and items that wait for a cell that is down would fill them.
With cells, each function with `unique_fields` therefore has its own batcher on a host.

## Bucket moves, which are not built

`lease/tests/fence_model/bucket_moves.rs` checks this plan, with eight seeded defects:

1. The catalog records the move.
2. The old owner updates its `buckets` row under the exclusive lock on `key_epochs`. Commits already check
   the owner under the shared one, so they need no row lock.
3. The new owner takes the bucket, unless it has seen a later move. It asks all former owners before a
   miss or a commit, until their IDs have expired.
4. Lookups check the owner too. Today they need not, because no gateway can have another table.
5. A restored cell reads the table from the catalog first. It already waits for an import.
