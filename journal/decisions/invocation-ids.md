# Invocation IDs count only from clients whose IDs cannot repeat

**Problem.** Two callers that generate one `Amz-Sdk-Invocation-Id` are one request. The 409 for a first attempt misses a collision on a retry, which is byte for byte
the first call's own retry ([bug 18](../bugs/18-repeated-invocation-id.md), which also has the failed attempt to detect it). So the gateway now accepts only IDs that do not collide.

| Client | Source read | Generator | Accepted |
|---|---|---|---|
| botocore, boto3, AWS CLI | 1.45.16, `endpoint.py` | `uuid4`, which calls `os.urandom` | Yes |
| Go v2 | `aws/middleware/middleware.go` | A UUID from `rand.Reader`; the SDK's `internal/rand` uses `crypto/rand` | Yes |
| .NET | `Pipeline/Contexts.cs`, and the runtime's `Guid` for Unix | `Guid.NewGuid`, with the system's secure bytes for each call | Yes |
| Ruby | `plugins/invocation_id.rb`, `securerandom.rb` | `SecureRandom.uuid`, which calls `Random.urandom` | Yes |
| JavaScript v3 | `@smithy/core` 3.45.0, Node 20.20 | `crypto.randomUUID`, for which Node caches the entropy of 128 UUIDs | No |
| Java v2 | `ApplyTransactionIdStage.java`, of 2018 | `java.util.Random`, with 48 bits of state | No |
| Rust | `aws-runtime` 1.12.1, `invocation_id.rs` | One `fastrand::Rng` in the client | No |
| PHP | `Middleware::invocationId` | MD5 of `uniqid` and the host name | No |

Only botocore and the CLI were run. The Go, .NET, Ruby, Java and PHP sources were single stored revisions, not necessarily the latest. One of six excerpts of .NET's
`Guid`, of unknown origin, filled a cache of GUIDs; if a release does that, .NET must leave the list.

**A wrong guess.** The first criterion was a cryptographic generator, which admits JavaScript. But the collisions came from restored processes, and those copy a
cryptographic generator's cache too. The criterion is entropy from the operating system for each ID.

**Options.** Refusing every invocation ID would break plain boto3, whose IDs are sound. A list of refused clients would accept every unknown one. `User-Agent` can be forged, but only
by a holder of the credential, who can also repeat a key. `--trust-invocation-ids` covers other clients whose processes are never copied.

**The upgrade.** A call's first attempt can commit through a gateway of 0.2.0, and its retry reach a new one. A 400 would then deny a commit, and a replay could be another call's response. So a
refused retry is looked up, and gets 503 if its ID is committed.

**Boundary.** Clones of a virtual machine whose kernel does not reseed repeat every random value, explicit keys included.

**Tests.** `gateway::invocation_ids`.
