# HikariCP got a pool of one connection

**Found by** the model tester for public bug reports.

**Cause.** The runtime's defaults set `minimumIdle=1`, which HikariCP 2.7.9 also takes for an unset maximum.

**Fix.** They set `maximumPoolSize=10`, HikariCP's own default.

**Test.** `pool_size` in `runtimes::java::hooks_run_in_order_and_a_default_pool_commits_only_successes`. **Cost.** None.
