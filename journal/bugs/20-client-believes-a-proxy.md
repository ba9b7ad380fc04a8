# Client commands take a proxy's answer for the gateway's

**Found by** the model tester for the clients.

**Symptom.** Behind a proxy that redirects to a status page, `invoke` and `revoke` exited 0 with nothing done. After a commit, `invoke` lost its
generated request ID on a full disk, SIGTERM, SIGINT or a closed standard error.

**Cause.** The HTTP client followed redirects and accepted any 200. The output helper exited by itself, and signals had no handler.

**Fix.** No redirect is followed. `invoke` believes a 200 or a 429 only with its own `Clonesafe-Request-Id`, and another 4xx only with the gateway's
error header; anything else is an unknown outcome. A command that expects an empty response refuses one with a body. Every exit of `invoke` after
its first attempt passes one place that adds the outcome and the ID.

**A proxy's empty 2xx.** Four routes answer with an empty 200, and the first release's gateways send nothing that tells it from a proxy's. So these commands read the change
back: `credentials revoke`, `join-tokens revoke` and the `hosts` commands from their lists, and `keys rotate root` from the event log, since no route shows the root key. A credential
that revokes itself can read no list, so the gateway's 401 confirms it. Every other changing command needs a JSON document or a final event.

Repeating the root rotation and expecting its refusal was rejected: behind a load balancer, a gateway with the keys in the other order would rotate it back.

**Cost.** One or two more requests for each of these commands, and a search of the event log's end for the root key.

**Tests.** `system::client_failures`, and `system::proxied_changes`, which also runs against the last release.
