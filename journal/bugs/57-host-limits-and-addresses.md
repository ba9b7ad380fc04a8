# A host ignored a cgroup v1 limit, and gateways missed its new address

**Found by** the model tester for the fleet.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A host in a 600 MiB cgroup was killed at every start | Only version 2's files were read | Both versions' are | `limit_of_a_parent_cgroup_applies_under_version_1` |
| Every deploy failed after a host without images restarted at another address | `hash_array_extended` ignores its seed, the epoch, for an empty array | The gateway's query hashes the epoch in. The stored column is unchanged, so no migration rewrites the table. | `new_epoch_of_a_host_without_images_changes_its_route` |

**Cost.** One more hash for each host in each poll of the routes.
