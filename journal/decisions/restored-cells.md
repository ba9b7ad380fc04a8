# Restored cells

## Problem

Backups of cells are not simultaneous, and one cell can be restored alone. Release 0.3.0 only copied the restored catalog over the other cells' copies.
So one cell's restore undid state in cells that had lost nothing, and the restored cell served without state that the others still had.

## Rule

A restored cell is *outdated*: it has no row in `current_cell`, commits nothing and expires nothing. Another cell becomes current with its next import of the catalog.
Cell 0 becomes current once `merge_cell` has applied the state of every other cell, and until then it places no function.
The other cells keep serving. A current cell imports the catalog as soon as its own state is merged, because it had every acknowledged change.
The first version exported nothing until all were merged, so no revocation could reach the cells that served.

## Shared state

| State | Cell 0 is restored | Another cell is restored |
|---|---|---|
| Layout and buckets | Never change. A backup from before the cells is formed again, and is then outdated. | A backup from before the cells is refused. |
| Placements | The union. A difference is a conflict: the function only replays, in every cell. | The same |
| Feeds | The union. Every cell stores every feed. | Imported before the first commit |
| Retention period | The longest, among the cells whose copy is later than the backup | Imported before the first expiry |
| Revoked versions and credentials | The union. `lost_versions` keeps a version that an earlier restore had only lost from counting as revoked. | Imported |
| Pauses | A pause with a later ticket applies. | Imported |
| Versions, traffic, deletions, secrets, new credentials | The backup's, as documented: their images or ciphertexts can be gone. Lost versions are revoked everywhere, and every cell suspends its pending messages. | Imported |
| Reservations of unique values | Each value is taken over for one retention period. | The same |
| Staged calls and cancellations | See below. | The same |
| Generations, version IDs, tickets | Continue from the clock. | Generations do; cell 0 issues the others. |
| Feed cursors | Each cell's part is checked against that cell's history. | The same |
| Number of applied migrations | The backup's | Imported. A function with fewer runs no SQL. |
| Key rings, hosts, join tokens, functions' tables | Not shared | Not shared |

## Messages between cells

The target stores a *receipt* in the transaction that stores a call, and the source moves the row to `forwarded_messages`. That row expires by the target's retention clock,
and the receipt only after it. So neither an outage nor a clock decides whether a row is applied twice.

| Event | Result |
|---|---|
| The source still has the row after the request ID has expired | The receipt stops it. |
| The target is restored | Rows without a receipt return to the outbox. Their functions are suspended first, because the lost history may have paid or cancelled them. A row whose receipt can have expired does not return: the first version paid those again after a restore of both cells. `messages resume` finishes this search before it resumes. |
| The source is restored, and a request executes again | For one retention period, each call is compared with the other cells' receipts by its *path*: the first request, and for each step of the chain the function and digests of the sibling calls. Equal sets of request IDs or payloads identify a call in any order, and otherwise every sibling matches. A call passes the duty to compare on to its calls in any cell. A match that its restored source does not know is from the lost execution, so the new call is a dead letter, unless its request ID is a duplicate anyway. |
| The lost call's cell is restored too | The dead letter's cell has *adopted* the lost call: it has a forwarded row with that call's IDs and the dead letter's payload, which returns to the outbox like any other. |
| A handler cancels the repeated call | The dead letter and the lost call name each other. The cancellation stays in its outbox until both are cancelled, and the lost call's delivery searches the outboxes for it. A suspended call is compared too, or the link would wait for `messages resume`. |

A default request ID that derives from the staging request's was rejected: it needs a new deploy of every function, and drops a call when an expired request ID is used again.
Keyed digests in a path were rejected, because cells share no key. A path is encrypted instead, since a payload's digest can reveal a card number.
Replacing the lost call with the repeated one was rejected: a cancellation of the first ID, which a client can hold too, would miss.
A dead letter for each row that is older than the retention period was rejected too, because a redrive of a delivered call would pay twice.

## Options

| Option | Outcome |
|---|---|
| Cell 0 serves at once, and merges each cell when it answers | Rejected. Its commits would miss a feed, and it would accept a revoked credential and expire request IDs. |
| Cell 0 waits for one other cell | Rejected. Only its own cell needs to have the placement of a function with `[sql]`, and a command that failed can be in any subset of the cells. |
| Each caller asks all cells before it places a function | That was the deploy's rule, and the relay lacked it. `place_function` now enforces it, also for gateways of release 0.3.0. |
| A conflict is resolved for one placement | Not built. Both cells have request IDs and unreserved unique values, so it is a bucket move, which gateways of release 0.3.0 would ignore. |
| The migration makes cell 0 outdated, to find earlier conflicts | Rejected: a rolling upgrade would stop cell 0 until its first new gateway. It only marks the functions that can have a conflict, and new gateways hold those until the cells are compared. |
