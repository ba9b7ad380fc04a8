# The baseline

The baseline is commit 94c629432c8655ca1f8c05156e2b81000eca1d69. It is the first that runs the main job end to end with a system
test for each promise. Later speed changes are measured against it.

From a fresh clone of its parent, which lacks only the README, `make test` passed 392 tests and
`make demo` audited 9,201 requests with no violation.

These figures are from a quiet 32-core AMD EPYC VM: release build, one host, the 2 GiB example, TLS
between nodes, `fsync` on. They were taken on commits of the same hour with the same request path.

| Measure | p50 | p99 |
|---|---|---|
| Idle `resume` | 2.3–2.6 ms | 2.9–5.8 ms |
| Idle cold request | 6.8–7.9 ms | 10–17 ms |
| First burst of 5,000 in one second over 1,000 warm requests/s, client | 56 ms in the best run | 102–206 ms |
| `resume` in that burst | 17 ms in the best run | 65–133 ms |

Every burst was fully acknowledged. A closed loop reached 4,700 to 5,900 resumes a second, and about
14,000 warm requests a second. A Rust worker had 0.31 MiB of private memory and page tables.

104,000 resumes over two images and three hosts repeated no payment ID, token, nonce, random value,
library random value, signature `r`, worker ID or generation.
