# Tests that are serialized around a user's quotas

A model reviewer listed these among the tests that were eased. `.config/nextest.toml` serializes no test around a guest: its settings reserve CPUs and memory.
The only such lock is `lock_descriptor_passing` in the harness.

`holder_of_user_quotas_harms_only_itself` runs hosts without subordinate IDs. Its guests exhaust the descriptors in flight and the pipe pages of their user, in the negative
control with the host's limits removed. Any other guest of that user then gets `ETOOMANYREFS` or small pipes.

That is inherent. The kernel counts both for the user's ID outside all namespaces, and an unprivileged process can map only its own ID. No sandbox of that user can have another count,
and the control exists to show exactly this harm. Within a cluster the lock hides nothing: that test runs a holder next to a neighbor, with a user for each slot and with a shared one.
