# Smaller faults of the ledger, leases and restores

**Found by** the design review, and by the model testers for the history, the database and the operator's tools.

| Lead | Result |
|---|---|
| `jsonb` writes `1e131071` as 128 KiB, so `request` would read 15 GB for 1 MiB of such entries. | A commit whose exponents add up to more than 64 Mi digits is now a function error. Test: `entries_whose_numbers_expand_beyond_the_limit_are_refused`. |
| With default privileges that revoke `EXECUTE` from `PUBLIC`, no function with SQL could be deployed. | The schema now grants it. Test: `functions_commit_and_are_terminated_without_a_superuser`. |
| A WAL archive with three members, and a trial restore on the live bucket, were untried. | Both lost data. See [the archive](archive-after-a-trial-or-failover.md), [the trial](trial-restore-joins-live-cluster.md) and [the store](26-published-images-deleted.md). |
| `cluster.json` appeared during a recovery; a stale `hosts/` directory stopped `up`; each rotation revived earlier credential keys; the three points of the review about expiry warnings, proxies and a rebuild's disk space | Already fixed or, for the disk space, in the manual. |
| A worker started 2.6 s into a lease outage. | No bug. Its grant was committed 40 ms before the outage, so its identity was fresh. A starved host delayed its first instruction, and the checker's margin of 2 s is not a promise. |
| Recovery from a lease outage of 5 s once took 62 s. | Not reproduced. Those hosts started a worker for each queued request, at a load average above 300, and hosts now bound their concurrent starts. With 20,000 cold requests around such an outage, on four shared cores, commits ran at full rate within 1.4 s of its end. The queue was empty after 7 s, and no restore timed out. |
