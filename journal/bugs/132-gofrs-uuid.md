# Version 1 UUIDs of `gofrs/uuid` had the same node ID in all workers

**Found by** the model tester for the clients.

**Cause.** The first such UUID fixes a random node ID and clock sequence. After one in the initialization, only the time distinguished the workers' UUIDs.

**Fix.** The checkpoint finds each used `Gen` by its pointer to `defaultHWAddrFunc`. A restore overwrites that word if a package-level variable holds the generator, as for the default one. Any other is refused.

**Open.** A generator with its own `HWAddrFunc`.

**Test.** `runtimes::libraries::go_uuid_node_is_reseeded_or_else_refused`, with a stand-in that has the library's layout. **Cost.** The node ID's multicast bit is random.
