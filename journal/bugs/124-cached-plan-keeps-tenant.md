# A routine's cached plan gave one tenant another's balance

**Found by** a review of the journal, and shown by the model tester for SQL.

**Symptom.** With a wrongly `IMMUTABLE` function for the tenant, new workers of tenant `b` got the balance of `a`.

**Cause.** Release 0.2.0 discarded the plans for each connection and invocation. The single session dropped that, and its tests.

**Fix.** `discard_routine_plans` is part of a backend's reset, and precedes another connection's block. The routines of other functions no longer count.

**Test.** `sql::cached_plans`, with the constants of the deleted tests.

**Cost.** A function that can use a routine has the commit's statements planned anew in each invocation.
