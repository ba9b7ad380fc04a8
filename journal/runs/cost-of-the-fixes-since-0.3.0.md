# What the fixes since 0.3.0 cost together

Release 0.3.0 and a build with the fixes ran alternately on a virtual machine with 32 AMD EPYC cores, three times each. The first two rows are of commit 042629ee, with
`python3 -m bench.remote CLUSTER_FILE burst warm-rate --runs 1` against `up --ha --hosts 4`. The others are of commit 9465f41c, with `python3 -m bench sql --runs 1`.

| Measure | 0.3.0 | With the fixes | Ratio of medians |
|---|---|---|---|
| Burst of 5,000: client p99, ms | 71.0; 67.7; 54.6 | 44.1; 53.7; 49.7 | 0.73 |
| Warm commits/s, closed loop | 14,581; 19,496; 18,898 | 19,528; 17,716; 19,369 | 1.02 |
| `sql`: warm requests/s | 3,206; 3,324; 3,816 | 3,297; 2,869; 3,331 | 0.99 |
| `sql`: warm p50, ms | 9.75; 8.25; 8.55 | 9.38; 11.0; 9.23 | 1.10 |
| `sql`: p99 at 2,000 requests/s, ms | 36; 43; 39 | 43; 119; 76 | 1.92 |
| `sql`: burst p99, ms | 1,617; 1,150; 1,211 | 1,372; 1,912; 1,457 | 1.20 |

The release's bursts had more CPU steal, so the first row shows no gain. The second SQL run with the fixes had 23 s of steal, and the others at most 7 s.

The SQL example can use no routine, so it [reads no locks at its commit](../bugs/270-each-commit-reads-all-locks.md). At 042629ee, where every function did, its warm rate was 0.58 of the release's.
A function that can use a routine, view, policy or domain still has that cost.
