# The migration from 0.3.0 blocks that release's nodes

- **Found by** the model tester for the operator's tools.
- **How it shows.** In 5 of 5 upgrades at 30 requests a second, the migration deadlocked with statements of the running nodes, which delayed answers by up to 2.6 s.
  Beside `pg_dump`, it waits for `queue_leases`, and deliveries wait behind it until the dump ends. Nothing was lost or repeated.
- **Cause.** Migrations 36 to 38 run in one transaction without `lock_timeout`, and hold their earlier locks while they wait for later ones.
- **Open**, and not tried. The migration could take all its locks first with a short timeout, and retry after a pause.
- **Test.** None.
