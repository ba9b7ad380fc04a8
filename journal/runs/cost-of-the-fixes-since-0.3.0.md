# What the fixes since 0.3.0 cost together

Release 0.3.0 and commit 042629ee ran alternately on a virtual machine with 32 AMD EPYC cores, three times each: `python3 -m bench sql --runs 1`, and
`python3 -m bench.remote CLUSTER_FILE burst warm-rate --runs 1` against `up --ha --hosts 4`.

| Measure | 0.3.0 | With the fixes | Ratio of medians |
|---|---|---|---|
| Burst of 5,000: client p99, ms | 71.0; 67.7; 54.6 | 44.1; 53.7; 49.7 | 0.73 |
| Warm commits/s, closed loop | 14,581; 19,496; 18,898 | 19,528; 17,716; 19,369 | 1.02 |
| `sql`: warm requests/s | 3,424; 3,910; 3,963 | 2,750; 2,183; 2,282 | 0.58 |
| `sql`: warm p50, ms | 6.58; 7.20; 5.95 | 9.24; 9.09; 9.21 | 1.40 |
| `sql`: burst p99, ms | 1,262; 1,081; 1,062 | 1,642; 1,943; 1,867 | 1.73 |

The release's bursts had more CPU steal, so the first row shows no gain. The SQL runs with the fixes had more steal, so 0.58 may overstate the loss; their quietest gives 0.70.
That loss was not profiled. Each transaction now has further catalog queries, and discards routines' plans.
