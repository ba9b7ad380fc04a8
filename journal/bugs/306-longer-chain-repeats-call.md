# A chain paid twice after a restore if the retry staged one more first call

**Found by** the model tester of bug 296's fix. With default IDs and a fee before two settlements, 6 of 80 shares had two payouts.

**Cause.** A call's origin has the indexes of its chain, but not the numbers of calls. If the restore has lost the settlements, no receipt shows that their number differs.

**Open.** IDs from `derive_id` prevent the repeat. A fix needs each call's path of indexes and numbers, compared up to the first difference. A digest of the numbers was rejected:
it would make dead letters of a deterministic chain whose branches differ in size.

**Test.** `known_issue_longer_chain_repeats_payouts`
