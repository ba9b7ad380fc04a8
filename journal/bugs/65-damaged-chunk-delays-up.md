# One damaged chunk delayed `up` by a minute

**Found** in the journal of the fleet tests.

**Cause.** A host gave up its turn at the store for each failed read, and asked for the lost object first again, so the other
objects came slowly. `up` then waited for every host to find the damage by itself, although only a few may read from the store at a time.

**Fix.** A lost object goes behind all others (`crates/image/src/swarm/schedule.rs`), and the first host's failure ends `up`'s wait
for that image on all hosts (`crates/clonesafe/src/local/readiness.rs`).

**Test.** `a_lost_object_is_requested_again_only_after_all_others`. The wait in `up` has no test of its own.
