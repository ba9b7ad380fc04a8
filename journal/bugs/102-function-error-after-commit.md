# A committed request got a function error

**Found by** the model tester for the commit, who killed a ledger node between a commit and its answer. The resent item got `Function.InvalidLedgerEntry`.

## Causes

- Only PostgreSQL's stack limited an entry's depth. A batch with another invalid entry is parsed in a loop that needs more stack, so an entry of about 14,490 levels was valid alone and invalid there.
- `decide_result` returned that rejection although its lookup had found the commit.

## Fix

The ledger node refuses more than 4,096 levels. An invalid entry is reported only if the lookup finds no commit of the request ID; otherwise the item
is committed, a replay or a conflict. The depth's rejection also has that lookup, because a node of 0.3.0 can have committed a copy.

## Tests

`batch_independence::depth_limit_of_an_entry_is_the_same_in_every_batch` and `rejected_entry_does_not_override_a_stored_commit`.

## Cost

Entries of 4,097 to about 14,000 levels are refused. An entry over 4 KiB is scanned once more.
