# A function stayed down on hosts with memory for one image

**Found by** the model tester for the fleet.

| Symptom | Cause | Fix |
|---|---|---|
| After a rolling restart during a canary, every host held the canary and other requests got 429 | All loads started at once, and the first to reserve memory kept it | A load waits until versions with a higher priority have taken what they can (`crates/host/src/images/priority.rs`) |
| Draining the last holder of the current version had the same effect, for good | Only a rollout ever evicted an image | A gateway asks half of the canary's hosts to replace it (`crates/gateway/src/deploy/reload.rs`) |
| After `revoke` of the current version, `rollback` and `deploy` failed | Hosts could replace an image only if there was an outgoing version, and a revoked one did not count | It counts, with no host to keep it |
| `deploy --canary` right after a deploy failed with "0 of 2 hosts" | The host that had kept the old version gave its memory to the current one, whose load was waiting or running, and only loaded versions could be replaced | A replacement also cancels the loads of the function's other versions, and counts their memory |
| A host dropped its version for an image that its CPU could not run | It read the manifest only after the download | It fetches and checks the manifest first |

A host cannot decide the eviction alone: during a canary, half of the hosts lack the current version on purpose.

**Tests.** In `tests/system/images.rs`: `restarted_host_loads_the_current_version_before_the_canary`,
`current_version_displaces_the_canary_when_its_last_host_is_drained` and `deploy_replaces_the_canary_after_the_current_version_is_revoked`, and
`canary_replaces_a_current_version_that_still_waits_for_memory`. In `host_compatibility.rs`: `host_keeps_its_version_if_it_cannot_run_the_replacement`.

**Cost.** A rolling restart of such hosts leaves a canary without hosts, and its share goes to the current version. Losing the last
holder of a current version still gives 429 for about 5 s plus the load. A load can wait 10 s for one with a higher priority. Each replacing host reads the image's listing and manifest from the store, so a replacement waits for the end of a store outage.
