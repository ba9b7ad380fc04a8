# Each SQL commit read all locks of the server

**Found by** [the comparison with release 0.3.0](../runs/cost-of-the-fixes-since-0.3.0.md), in which the warm rate of `bench sql` fell to 0.58 times.

**Cause.** The check for session locks read `pg_locks` before each commit. That takes every partition of the lock table, and returns a row for each lock of each open transaction.
The other added checks take constant time: 24 µs for the role's defaults, and 120 µs to decide whether plans must be discarded, in a loop on one backend. The benchmark's function has no routine, so none are.

**Fix.** A host's scan, at most once a second, also finds whether the function can use stored code that may take a session lock. If it cannot, and no statement names such a function, the commit only compares the highest OID of eight catalogs
with those of the scan, in 33 µs. A new object therefore brings the check back at once.

**Test.** `sql::session_state::locks_are_read_only_if_a_statement_or_stored_code_can_take_a_session_lock`.

**Open.** A function's first code is seen only by the next scan if it does not raise those OIDs: after a grant on another function's schema, an OID wraparound, or a later object that committed first.
A function with any routine, view, policy or domain still reads `pg_locks`.
