# Messages

## Problem

A handler that committed its SQL and then posted a webhook announced 4 payments in 200 that never committed, under faults.
`InvocationType=Event` got 400, and nothing could run a week later. A request that uses none of this must not pay for it.

## Choices

| Question | Chosen | Rejected, by reasoning unless a figure is given |
|---|---|---|
| Where the relay runs | In gateways, which alone dispatch and reach every cell | A ledger node would need a route back to a gateway. |
| The queue | One table, from which the commit deletes. A gateway leases a function's queue, so a claim writes no message row. | Append-only tables with snapshots, as in PgQ, are immune to old snapshots. They need a table of timers, partitions and a repair after a logical restore. A lease on each row doubles the writes, and needs a count for `max_concurrency`. |
| Waking the relay | A column in the existing poll of the clock, and a local signal after an Event or a staging commit | `NOTIFY` takes a global lock at commit. A poll of its own costs idle clusters. |
| Marking a delivery | An attempt ID in a reserved range | Hosts of 0.2.0 would drop a new field, and commit a cancelled message. |
| Passing staged messages | Elements of `entry_texts` with index -1 | New parameters would change five routines, and every commit would send them. |
| A staged call's path | An outbox without a unique key, and then the path of an Event | A direct insert could wait for a lock inside the commit, and cannot reach another cell. |
| A cancellation before its call | A row that stays for the retention period, so the two commute | Ordering them needs an order across cells. |
| Clocks | The gateway's and the database's must agree within 10 s | With one clock, a jump of 30 days voids every open authorization. |

A duplicate Event can be looked up before its original commits, and inserted afterwards. With a long delay it would outlive the request ID,
so the insert is followed by a search of the recent key epochs. `skip_enqueue_search` shows the second commit.

## Wrong guesses

- **That 0.2.0 refuses a commit without an attempt ID.** Only later code does. The test with a released ledger node committed the request and dropped its calls.
  The item now carries its credential beside the messages, so that node rejects it.
- **That a message meets its request ID only at its own commit.** A synchronous retry can commit the ID of a dead letter or of a delayed message, which committed
  again after the ID had expired. A check in every commit would cost all functions, and miss a concurrent insert. The expiry now searches each key epoch first.
- **That a conflict can be redriven like any dead letter.** It ran without its delay and took the ID from its owner, or from a cancellation. It can now only be cancelled.
- **That a restore needs nothing.** A trial delivered the backup's messages, with their outbound calls, and after a live restore they ran before an operator could cancel them.
  A restore now suspends them, also in the outbox, from which 7 of 8 calls still reached another cell.
- **That a message to an undeployed function can move to its cell when it is due.** Its cancellation did not move, and 4 of 10 cancelled calls committed.
  The first message now places the function, and nothing moves.
- **That 64 deliveries suit every function.** With `[sql]` they took all backends, and 2 of 8 synchronous requests got 503. Its default is now 8.

## Cost

`python3 -m bench messages` measures the targets. One shortened run of a debug build, on four cores of an overloaded machine, delivered 0.60 times the rate of plain payments.
That shows only that the scenario works.
