# A route's 307 used up its key

**Found by** the model tester for the interfaces.

**Symptom.** A framework redirected `POST /payments/` to `/payments`. The redirect committed, so the client that followed it got 422.

**Cause.** Every status below 400 committed, and the path is part of the fingerprint.

**Fix.** With `[http]`, a new version commits 307 and 308 only if `commit_statuses` lists them.

**Test.** `http_statuses::manifest_selects_the_statuses_that_commit` and `http_routes::responses::handler_controls_the_response_but_not_the_gateways_headers`.

**Cost.** A gateway of 0.3.0 answers a discarded redirect with 500.
