# Testing a function without a cluster

**Problem.** Outside a worker, IDs, secrets and the ledger failed, and a Python module that created a `Ledger` could not even be imported.

| Option | Outcome |
|---|---|
| The real runtime in a child process, with a local Runtime API | Rejected. The test's mock of the acquirer would not reach the handler, and counting its calls is the purpose of `execution_count`. |
| A new import of the module for each worker | Rejected. A mock of the earlier import would silently not apply, and the test would call the real service. |
| Fake `Ledger` and `Outbox` classes | Rejected. They would skip the SDK's encoding and its refusals. |
| **Replace the connection to the host and the generation page** | Chosen. All other SDK code runs unchanged. |

A process has one generation, so workers take turns in Rust, Node and Java, and Python allows one open worker. A test worker refuses to start in a deployed function,
where its generation would not be unique.

**Cost.** Each SDK repeats the host's limits and replay rules. A deployed Rust function pays one comparison for each call to the host, and a Java one a volatile read.
