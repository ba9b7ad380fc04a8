# One attempt committed twice

**Found by** the model tester who reviewed the code: with a retention period of 1 minute and `handler_timeout = "120s"`, a hedge committed, its ID expired, and the first execution committed too.

**Cause.** Expiry assumed that a minute outlasts every execution.

**Fix.** No ID expires within the longest attempt timeout of any version in the catalog. Ticks are at least a second apart, so this needs no clock.
The stored row's own deadline would not suffice: another attempt can start just before the commit, on a version with a longer timeout.

**Test.** `ledger::retention::request_id_outlasts_the_longest_attempt`, with the control `ignore_attempt_timeout`.

**Cost.** With a very short period, IDs stay longer. A ledger node reads the catalog's versions again after each deploy.
