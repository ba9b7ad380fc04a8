# ID libraries repeated in a branch that no probe reached

**Found by** the model testers for public bug reports and for the clients.

**Cause.** Each keeps random state from initialization in private variables.

| Language | Reseeded | Refused |
|---|---|---|
| Node | `jsbn`, `nuid`, `bson-objectid`, `sjcl`, `seedrandom` | |
| Java | [`ObjectId`](276-java-object-id.md), the node of java-uuid-generator, and Bouncy Castle's X9.31 generator and reversed window | Hibernate's `AbstractUUIDGenerator`, if initialization has used it. Its state is static and final. |
| Go | [Version 1 of `gofrs/uuid`](132-gofrs-uuid.md) | `xid`, `ObjectID`, `fastuuid` and `EnableRandPool`, if the linker has kept them. A stripped program has no names of variables. |

**No general rule exists.** Random bytes from initialization can be a generator's state or a key that all workers must share, and the two have the same form in memory.
Overwriting would destroy keys, and refusing would hit every hash table's seed.

**Open.** Go's `x/exp/rand`, monotonic ULIDs and `fastrand`, and in Java Log4j's time-based UUIDs, Netty's `ThreadLocalRandom` and VMPC.

**Test.** `runtimes::libraries`. The refusals are tested with stand-ins that have the libraries' names.

**Cost.** A Go program that links a refused function needs `reseeds_itself`, even if it never calls it. That includes every user of MongoDB's driver.

**Regressions.** The fix's tester found that `seedrandom` with a saved state was reseeded, and that a transferred buffer of random bytes crashed a Node deploy. `node_libraries_are_distinct_also_in_a_preload` now has both.
A Java function that only parses an `ObjectId` during initialization was refused too, until that class was reseeded.
