# A fence became a committed value

**Found by** the model tester for the commit. A value that nobody had committed got `Function.RepeatedUniqueValue`.

**Cause.** A fence is a key with a tag. A rejected commit renewed an old key without its tag, which then expired first.

**Fix.** `insert_unique_values` renews no key that has a tag of at least its own tick. The takeover that follows renews both.
Renewing the tag too could bring back one that has expired.

**Test.** `unique_values::rejected_commit_renews_a_committed_value_and_no_fence`.

**Cost.** One index search in each key epoch, for a repeated value that is older than half the retention period.
