# Powertools replayed an execution that never committed

**Symptom.** `@idempotent` writes its result to DynamoDB before the handler returns. If the execution then fails to commit, the retry gets that result,
stages nothing, and is acknowledged as "paid" with no ledger entry.

**Fix.** A function that imports the module and uses the ledger or `[sql]` is refused. Packaging searches the function's own sources, and the SDK guards the import.

| Option | Outcome |
|---|---|
| Set `POWERTOOLS_IDEMPOTENCY_DISABLED` | Rejected. The decorator's key comes from the payload, so a client that retries with a new request ID would pay twice. The user can set it. |
| Inspect the handler's `__wrapped__` | Rejected. It misses `@idempotent_function` on any inner function. |
| Only the import guard | Rejected. An import or a `Ledger()` inside a branch that no probe reaches would fail in production, possibly after the charge. |
| Only the search, of all bundled files | Rejected. A shared library can have such a module that this function never imports. |

An import counts as a use. Detecting the decorator's call needs patches of Powertools' internals, and the remedy for an unused import is to delete it.

**Tests.** `tests/system/powertools.rs`, with the real library under both Python runtimes.
