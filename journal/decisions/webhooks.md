# Webhooks

## Problem

A handler that posted its own webhook announced [4 payments in 200](messages.md) that never committed. Merchants also outnumber the 32 outbound destinations.

## Choices

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Storage | A row of `messages` with the function name `FUNCTION/webhooks` and the request ID `ID ENDPOINT`. The commit procedure is unchanged. | A table of its own needs a second copy of staging, cancellation, redrive, re-encryption, suspension and bucket moves. |
| Isolation | One queue for each function, whose claim skips through an index by endpoint and serves those with the fewest running requests first | A queue for each endpoint costs a lease and a replicated claim for nearly every webhook, and 50 polls a second for each endpoint that hangs. In one FIFO queue, a slow endpoint takes all capacity; `skip_endpoint_limit` shows that. |
| The sender | Gateways, which have the relay and the key ring | Hosts already have outbound access, but would need another RPC and its failure cases. So gateways need outbound access too. |
| Endpoints | In cell 0, read in batches behind a barrier for each attempt | The catalog is copied whole at each change. A cache would send to a replaced URL, or make dead letters for a new endpoint. |
| The address check | In the HTTP client's resolver, with one client for each policy | A lookup before the request can differ from the client's own. A shared pool would lend a private connection to another endpoint. |
| Rotation | Every secret replaced in the last 24 hours signs, up to 10 | With only two, repeating a `rotate` whose response was lost drops the secret that the merchant has. |
| Metrics | The label `kind` | One merchant's outage would hide the backlog of the function's calls for three days. |
