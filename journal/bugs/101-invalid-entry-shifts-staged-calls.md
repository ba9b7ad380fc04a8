# An invalid entry shifted the staged calls of its batch

**Found by** the model testers for messages and for cells, without a fault. 95 of 7,483 orders got no payout and 95 got two. One function's
entries also cancelled 163 of another function's 200 Events.

## Cause

Rows of the outbox travelled among the ledger entries. If `jsonb` rejected the first entry of a batch, `parse_entries` assigned the second to a
NULL array, whose lower bound became 2. The outbox's insert paired that array by position, so each staged message became the next element.

## Fix

The array starts at 1. `commit_requests_v4` takes the outbox's rows in their own arrays, which `parse_entries` never sees.

`commit_requests_v3` separates the two kinds first, and calls it. Nodes of 0.3.0 use that procedure, so the migration fixes them too.
So does a commit with SQL, which has one item: 0.3.0 sends `commit_item` with a fixed number of fields, and a new column of `transaction_guards`
would make the migration wait for every open transaction.

## Tests

`batch_independence::items_of_mixed_batches_commit_as_they_do_alone` compares seeded batches with their single items: results, entries, the feed and the outbox.
`released_procedure_stages_the_calls_of_committed_items_after_an_invalid_entry` covers the former layout.

## Cost

Two empty parameters in a batch, and one nested call in a commit with SQL. Neither was measured.
