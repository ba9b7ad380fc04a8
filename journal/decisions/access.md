# Access: routes, credentials, signatures and the event log

## One route table

The router was a list of `.route` calls under one bearer check, and the refusal test had its own list,
which covered 7 routes of about 30. Scopes, logging and OpenAPI would have been three more lists.

Each route is now one entry in `http/routes.rs`. The refusal test reads the served OpenAPI document, so
it covers whatever the table has. `utoipa-axum` was the alternative: it puts an attribute on each
handler, and the scope would again be apart from the router. With `schemars`, the table names the types.

## Credentials

| Option | Why not |
|---|---|
| Store a hash | SigV4 needs the secret. |
| Derive the secret from the key ring and the ID | A key rotation would end every credential, or protect none. |
| Look each one up, with a cache | A miss is a database call that an unauthenticated client can cause. |

Secrets are encrypted with the `secret` key, and gateways poll a revision. The difficulty is a gateway
that cannot poll. Refusing an unknown ID gives 401 for a new valid credential, and trusting the copy
for ever ignores a revocation. A creation therefore returns 1 s after its commit, so that a copy
younger than 1 s proves an absence. An older copy answers 503 for unknown IDs, and after 15 s for all.

The first version checked a credential only at the start of a request, so `logs --follow` and a running
deploy outlived a revocation. Streams now check it with each line.

The image store was a second leak: `objects/missing` told any deployer whether some content existed, and
an image ID was enough to deploy another function's memory as a root filesystem. A store for each
function would lose the sharing of chunks. A limited credential instead sees only what it has uploaded.

## The event log

A record in the change's own transaction would need a principal in every procedure, and a deploy or a key
rotation is several transactions. One middleware writes `requested` first and the outcome afterwards.
The cost is that an outcome can be missing.

For failed logins, one row each lets a client fill the disk, and a ring buffer lets it erase earlier
rows. Counts that are written through a token bucket do neither: a simulated day with a new address
every second gives under 4,700 rows, whose counts add up exactly.

## The cost of SigV4

With a 6 MB dry run, SigV4 added 3.6 to 5.0 ms to 5.8 to 10.2 ms on a quieter machine, and TLS 3.3 to
5.9 ms. Small requests showed no cost for SigV4 and 0.03 to 0.05 ms for TLS.

The first version buffered the body, hashed it, and had the handler copy it again. The guess was that
hashing frames as they arrive and dropping the copy would remove much of the gap. Alternating the two
builds on a busy machine, the added milliseconds were:

| Build | Six runs |
|---|---|
| Buffer, hash, copy | 8.4, 7.8, 8.1, 9.8, 8.4, 11.0 |
| Hash each frame, no copy | 7.7, 6.6, 8.9, 8.4, 9.9, 9.3 |

That is no measurable gain. On loopback the gateway is the bottleneck, so there is no transfer to overlap
with, and SHA-256 alone takes 4.1 ms (1.47 GB/s by `openssl speed`). The change stays because a runtime
thread is no longer held for the whole hash. A slower link was not measured. `map_frame` was the wrong
combinator: it drops the size hint, with which an oversized body is refused unread.

## Schemathesis

Version 4.32 ran to its end twice against a local cluster, with at most 60 examples for each operation
and `follow=false`, since a followed log never ends: 2,351 cases on all 42 operations, and 2,297 with the
name of a deployed function. It found no 5xx and no response outside its schema. It reported two things,
which stay. Up to 22 operations refuse schema-valid input with a 400 that names the rule, because the
document lacks ranges and name patterns. An undeclared method gets 404 `UnknownOperationException`, like
an unknown path, where it expects 405.
