# Erasing a response without a second payment

## Problem

A response can hold personal data, and was kept as long as its request ID. Deleting the row would let a retry pay again.

## Design

The row stays, and `encrypted_response` becomes shorter than any ciphertext. The commit procedure is unchanged.

| Question | Choice | Why not the alternative |
|---|---|---|
| What does a node of 0.2.0 see? | A value that it cannot decrypt, and a lookup result with `is_deferred`. Both already mean "committed; do not dispatch". | It would replay an encrypted empty body, and read a result with only a new field as a miss. |
| How does a resent commit recognize its own row under `"0s"`? | The host draws 8 bytes for each execution, which replace the response. | Generation, deadline and attempt can be equal for two executions on one warm worker, which only the bodies told apart. A hash of the body would outlive the erasure. |
| What does a commit get that meets an erased row? | A status that the host reports as an unknown outcome. The gateway's lookup then answers 410. | A second path to 410 would need a host outcome that an old gateway does not know. |
| What if a hedge's lookup finds the erased row? | The attempt waits for its running dispatches. | One of them may hold the only copy of the response. |
| How does erasure by age find its rows? | A position in the tick index for each version, and one scan for each distinct period | An expiry column needs an index, which every commit would write. |
| When may the position pass a tick? | When every transaction that held the epoch lock in that tick has ended | A commit that waits for a standby becomes visible arbitrarily late, so any fixed margin would skip it for good. |

Each erasure by age writes a new version of its row. That cost has not been measured at the target rate.
