# A stored response belongs to a caller

**Problem.** A request ID was scoped to its function alone. A second credential that sent the first one's ID and payload got its stored
response, in the reproduction a card number that the current version no longer returned. A `read-only` credential, such as the
one for Prometheus, could also print ledger entries with `clonesafe request`.

| Option | Result |
|---|---|
| Scope the ID to the credential | Rejected: a retry after a rotation, an upgrade or a downgrade commits twice. |
| Mix the caller into the payload's fingerprint | Rejected: it needs no column, but a node of 0.2.0 and a credential without a caller would answer a true retry with 422. |
| Compare callers in the gateway | Rejected: a stored response reaches it from a lookup, a lost commit and a failed SQL transaction, and 422 would already confirm a guessed payload. |
| Store the caller, and compare it where the ledger decodes a record | Chosen. All three paths use that function, and it neither decrypts nor compares the payload for another caller. |

The key of `requests` is unchanged, so no choice of callers can commit an ID twice. NULL matches every caller, which keeps retries across the upgrade.

**Duplicates.** The caller is part of the coalescing key. Sharing the attempt and checking afterwards would give one caller the other's function error,
and a handler's result can depend on `context.caller`. Concurrent duplicates of two callers therefore both run, as at two gateways, and the loser gets 409.

**Procedures.** A parameter with a default needs a `DROP`, under nodes of 0.2.0 that have the call prepared or running. So the bodies moved to new names, and
the old names are wrappers that pass NULL. The migration takes its three exclusive locks in one loop, in the order of a function's commit, and gives way after 200 ms.

**`set-caller`** stores its ticket in the row, or a statement that is resent after a failover could restore a replaced caller.

**Entries.** The first plan returned only their count without the `ledger` scope. But `request` infers an expired commit from the entries' times, and would
have reported a paid request as not committed. So the times stay, and only the content is null.

**Tests.** `system::access::callers`, with the fault `skip_caller_check`.
