# Client commands take a proxy's answer for the gateway's

**Found by** the model tester for the clients.

**Symptom.** Behind a proxy that redirects to a status page, `invoke` and `revoke` exited 0 with nothing done. After a commit, `invoke` lost its
generated request ID on a full disk, SIGTERM, SIGINT or a closed standard error.

**Cause.** The HTTP client followed redirects and accepted any 200. The output helper exited by itself, and signals had no handler.

**Fix.** No redirect is followed. `invoke` believes a 200 or a 429 only with its own `Clonesafe-Request-Id`, and another 4xx only with the gateway's
error header; anything else is an unknown outcome. A command that expects an empty response refuses one with a body. Every exit of `invoke` after
its first attempt passes one place that adds the outcome and the ID.

**Limit.** A proxy that itself answers a revocation with an empty 200 is still believed. The first release's gateways send nothing that would tell the two apart.

**Tests.** `system::client_failures`.
