# The manual's second restore checked the markers of the first

**Found by** the model tester for the operator's tools. `restore --expect-markers` passed without 10 of 10 acknowledged requests.

**Cause.** `mv "$data" "$data.old"` moved the directory into the `$data.old` of the first restore, whose state directories step 3 then read.

**Fix.** The manual uses `mv -T`, which fails in that case, and says when to delete the old directory.

**Test.** `system::manual` runs the commands once. No test runs a second restore with them.
