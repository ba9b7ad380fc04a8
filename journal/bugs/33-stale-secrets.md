# Functions with secrets give function errors after a database outage

**Found by** the model tester for the operator's tools.

**Symptom.** After an outage of 62 s, 47 to 218 requests got a function error, which clients take as final.

**Cause.** A host serves again as soon as it has a lease, and refreshes its secrets up to 3 s later. Until then `get_secret` got 503, the SDK raised, and the host reported that as the
handler's error.

**Fix.** The host terminates a worker that asks for a stale secret. The request is aborted like one whose worker died: it moves to another worker, or gets a retryable status.
A 503 to the guest cannot be made safe, since a handler may catch it and decline the payment.

**Test.** `system::secrets::host_without_current_secrets_gives_a_retryable_status_and_no_function_error`.
