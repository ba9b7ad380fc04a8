# jsrsasign repeated ECDSA nonces

**Found by** the model tester for public bug reports.

**Cause.** Its copy of jsbn fills a pool when it loads, and keys ARC4 with that pool and the time at its first use.

**Fix.** The inserted call refills the pool at that first use, also in a worker, and a restore discards a keyed state.

**Test.** `runtimes::libraries::node_libraries_are_distinct_also_in_a_preload`. **Cost.** None. A key that has signed in several workers must be replaced.
