# A void overtook its acknowledged cancellation

**Found by** the model tester for cells. With the ledger node of the voids' cell paused, 20 of 20 voids committed, although each cancellation had been acknowledged 14 s before the due time.

## Cause

Nothing ordered a delivery after the outboxes. A cancellation waited there while its target or its source was unavailable, and deliveries resumed up to 2 s before it.

## Fix

A delivery first searches for its cancellation, so the forwarding's delay no longer matters.

- `claim_messages` skips a message whose cancellation is in the cell's own outbox.
- With several cells, the gateway then searches the outbox of each cell that serves a version whose `calls` list the function, with a replication barrier,
  and applies what it finds. It then reads the message again, because another gateway can have forwarded the cancellation since the claim.
- While such a cell is down, the function's messages are held. `queue_holds` records the period, which `max_age` omits.
  Moving each message's due time instead would rewrite the whole backlog throughout the outage.

Deleted and revoked versions count, because their rows can still be in an outbox.

The tester of this fix found that a cell can lack the caller's version: a function that lives in one cell could gain `calls` while another was down.
The deploy of a version with a target that the current one lacks now needs every cell (`new_call_target_needs_every_cell`).
An outage between that check and the version's copy failed the deploy, but left a version that a qualifier or `promote` could select. So the deploy now stores the new targets in every cell's
`call_sources` before it publishes, and waits 0.5 s for the gateways' caches (`cell_that_lacks_the_callers_version_searches_its_outbox`).

## Tests

`messages::cancellations::cancellation_in_the_outbox_stops_a_due_message` and `deliveries_wait_for_the_outbox_of_another_cell_without_aging`.

## Cost

One cell's outage delays the other cells' messages to the functions that it can call. With several cells, each delivery to such a function waits for two more
batched queries, of which one has a barrier. Every claimed message costs one index search. None of this was measured.
