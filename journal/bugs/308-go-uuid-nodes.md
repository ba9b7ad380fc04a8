# Version 1 UUIDs of `google/uuid` and `satori/go.uuid` repeated between workers

**Found by** the model tester for the clients.

**Symptom.** After one `uuid.NewUUID()` during initialization, 16 workers had one node ID, and 59,345 of 1,000,000 committed UUIDs were duplicates. Release 0.3.0 has the bug too.

**Cause.** The sandbox has no hardware address, so the first call stores a random node ID. The [earlier fix](132-gofrs-uuid.md) knew only `gofrs/uuid`.

**Fix.** A restore overwrites a node ID that differs between two initializations.

| Library | How the checkpoint finds the node ID |
|---|---|
| `google/uuid`, and `satori/go.uuid` before 1.2.0 | It is the only pointer-free variable whose address the function that fills it takes. A build with none or several is refused. |
| `satori/go.uuid` 1.2.0 | By the method table of the package-level generator |
| Later commits of `satori/go.uuid` | As for `gofrs/uuid`, which has the same layout |

The linker drops those functions from a program that has only version 4 or 7 UUIDs.

**Open.** A constant from `SetNodeID` is kept, like any constant seed, and so is the clock sequence beside it.

**Test.** `runtimes::libraries::go_uuid_node_*`, with stand-ins that have the libraries' names and layouts.

**Cost.** The node ID's multicast bit is random. An existing image needs another deploy.
