# Without `[http]`, a 400 committed half a transfer

**Found by** the model tester for SQL.

**Cause.** Every 4xx committed, so that a function of 0.2.0 kept the record of a decline.

**Fix.** A new deploy sets `has_strict_statuses`. With it, a 4xx other than 402 is the function error `Function.HttpErrorStatus` if the handler has staged anything or sent SQL.
The error names `commit_statuses`. Deployed versions keep their rule, because [a discarded decline's retry could charge](status-500-commits.md).

**Rejected.** Discarding a 4xx that has written nothing. It cannot be half of anything, and every 404 would become a function error.

**Test.** `http_statuses::manifest_selects_the_statuses_that_commit`, and `function_of_the_last_release_still_commits_status_4xx_but_not_5xx`.

**Cost.** A field in `FunctionConfig`. A host of 0.3.0 applies the former rule, and a version that a gateway of 0.3.0 deploys keeps it.
