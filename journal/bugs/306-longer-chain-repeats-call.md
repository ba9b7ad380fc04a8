# A chain paid twice after a restore if the retry staged one more first call

**Found by** the model tester of bug 296's fix. With default IDs and a fee before two settlements, 6 of 80 shares had two payouts.

**Cause.** A call's origin has the indexes of its chain, but not the numbers of calls. If the restore has lost the settlements, no receipt shows that their number differs.

**Fix.** Each call has a path with a step for each call of its chain that has siblings (`call_paths.rs`). Receipts are also searched by the first request and the chain's functions.
A lost call holds the new one unless some step shows that they are distinct, by equal sets of request IDs or payloads.
A digest of the numbers was rejected: it would make dead letters of a deterministic chain whose branches differ in size.

**Not covered.** A retry that reaches the function through other functions. Above 10,000 receipts of one chain of functions in a cell, the search reads only that many, and the call with the same payload ranks.

**Tests.** `chain_with_one_more_first_call_after_a_restore_repeats_no_call` and `reordered_chains_of_different_sizes_need_no_redrive_after_a_restore` in `messages::cells`, and the script `longer_chain_repeats_payouts`.

**Cost.** A message and its receipt store an encrypted path: 56 bytes, and about 45 for each step up to 32. A receipt of a chain's later call has one more index entry. The time of a healthy call was not measured.
The model tester of this fix measured these costs after a restore, in one run each on a loaded machine. The fix stays, because a dead letter can be redriven and a second payment cannot be undone.

| Case | Before | After |
|---|---|---|
| Three payouts with a generated ID in each payload: left only as dead letters | 0 of 120 | 27 |
| A chain of three with `derive_id`, whose retry adds a call: false dead letters | 0 of 180 | 15 |
| The highest latency of other requests beside a tree of 27,000 new calls | 0.1 s | 2 s |
