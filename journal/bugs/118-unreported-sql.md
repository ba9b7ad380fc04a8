# SQL that a committed handler did not wait for commits with a later request

**Found by** the model tester for SQL. **Open** for work that no runtime reports: an earlier thread that a handler wakes, a daemon process, and any work under another runtime.

**Cause.** A statement joins the running invocation. A socket does not tell which thread wrote to it, or on whose behalf.

| Option | Outcome |
|---|---|
| No write after a read or an uncommitted execution | Built. What remains is SQL of a request that has committed, and it commits at most once. |
| Attribute a statement to its thread | An earlier thread that the running handler waits for sends the same bytes as one that the last handler woke. |
| Terminate a worker that has gained a thread or a process | Each pool that starts on demand would do so in every first request, and a woken thread is not new. |
| One request for each worker | `max_invocations_per_worker = 1` does that, at a resume for each request. The statement is then lost instead. |

**Test.** The five `known_issue_*_does_not_write_later` tests in `tests/system/sql/background_work`. They asserted the bug before.
