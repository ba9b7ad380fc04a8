# What the fixes since 0.1.0 cost together

Version 0.1.0 and a build with the fixes ran alternately on one otherwise idle virtual machine with 32 AMD EPYC cores and 126 GiB, three times
each: `python3 -m bench SCENARIO --runs 1 --trial-seconds 4`. The last row comes from a second such machine, and only it has the last
corrections to the SQL endpoint and to restores.

| Measure | 0.1.0 | With the fixes | Medians |
|---|---|---|---|
| `warm-ha`: commits/s with p99 under 25 ms | 14,130; 13,223; 17,813 | 5,530; 8,001; 7,825 | -45% |
| `warm-ha`: closed-loop commits/s | 21,212; 19,850; 20,956 | 12,463; 15,328; 14,990 | -28% |
| `sql`: warm requests/s | 4,853; 4,397; 4,734 | 3,106; 3,949; 3,845 | -19% |
| `sql`: warm p50, ms | 5.9; 7.4; 7.0 | 9.9; 9.9; 8.4 | +42% |
| `burst`: client p50, ms | 17.2; 15.4; 14.6 | 21.7; 19.9; 18.7 | +29% |
| `burst`: client p99, ms | 34.8; 25.8; 25.1 | 38.1; 35.9; 33.9 | +39%; the ranges overlap |
| `burst`: `resume` p99, ms | 13.3; 10.9; 11.3 | 16.2; 15.6; 11.1 | +38%; the ranges overlap |
| `idle`: `resume` p50, ms | 2.07; 2.01; 2.53 | 2.24; 1.72; 1.83 | The ranges overlap |
| `sustained-all`: resumes/s | 3,144; 5,739; 7,081 | 6,482; 6,633; 7,370 | Not comparable: 21 to 95 s of steal against 4 to 15 s |

Steal does not explain the loss of commits: two of those three runs had under 1 s of it. The requirement of 10,000 commits/s is now missed.

The fixes were not timed one by one, and nothing was profiled. Those that add work to every commit are the [index of unique
values](../bugs/10-unique-values.md), the [barrier behind each lookup](../bugs/03-deposed-primary-lookups.md), and the settings check behind each statement. The
scenarios' durations suggest that a deploy of the 2 GiB example takes about 10 s longer, but deploys were not timed.

## After the second set of fixes

That set adds a commit marker's write before each acknowledgement, `remote_apply` on three members, the reads that check a member's pages, and two
catalog queries around a SQL write. The same command ran alternately on another such machine, which was much noisier: each run of 0.1.0 waited 17 to 35 s for
physical CPUs, and each run with the fixes 2 to 15 s. The last corrections to members, restores and the SQL endpoint are not included.

| Measure | 0.1.0 | With the fixes |
|---|---|---|
| `warm-ha`: commits/s with p99 under 25 ms | None: above 25 ms even at 2,877; 2,700; 2,608 | 6,665; 3,819; 3,630 |
| `warm-ha`: closed-loop commits/s | Not reported | 13,849; 14,017; 9,626 |
| `sql`: warm requests/s | 3,788; 3,486; 2,975 | 3,276; 3,328; 3,363 |
| `sql`: warm p50, ms | 9.5; 8.4; 9.1 | 12.2; 10.2; 10.2 |
| `burst`: client p99, ms | 37; 72; 74 | 150; 102; 37 |
| `burst`: `resume` p99, ms | 15; 36; 38 | 79; 46; 15 |

These runs show no ratio for the commits. Their closed-loop median is 8% below that of the first set, on another machine, and `pgbench` lost 3 to 16% to `remote_apply` alone. The
two slow bursts had little steal, so a regression there is not excluded.

## After the third set of fixes

That set syncs each commit marker to disk before the acknowledgement, and follows a statement's indirect code for settings. The first five rows come from one machine, with 3 to 19 s of
steal in each run. The others come from a second one, with 1 to 11 s, and only they include the last correction to cached plans.

| Measure | 0.1.0 | With the fixes | Medians |
|---|---|---|---|
| `idle`: `resume` p50, ms | 1.72; 2.29; 1.88 | 2.49; 2.19; 2.69 | +32%; the ranges overlap |
| `idle`: request p50, ms | 5.17; 6.92; 5.96 | 7.74; 7.39; 8.38 | +30% |
| `burst`: client p99, ms | 23; 88; 35 | 43; 57; 59 | +62%; the ranges overlap |
| `burst`: `resume` p99, ms | 9; 45; 15 | 17; 20; 23 | +37%; the ranges overlap |
| `sustained-all`: resumes/s | 7,696; 6,842; 7,650 | 6,213; 6,626; 7,098 | -13% |
| `warm-ha`: commits/s with p99 under 25 ms | 12,104; 15,967; 15,627 | 2,788; 2,546; 3,439 | -82% |
| `warm-ha`: closed-loop commits/s | 23,187; 22,100; 21,629 | 14,163; 12,932; 11,637 | -41% |
| `sql`: warm requests/s | 5,485; 4,860; 4,986 | 3,164; 3,112; 3,079 | -38% |
| `sql`: warm p50, ms | 6.0; 8.1; 7.5 | 11.2; 11.7; 12.6 | +57% |

The marker's sync was not timed alone. On a third machine, with up to 505 s of steal in a run, the rates under 25 ms were 8,673, 1,636 and 3,793 for 0.1.0, and
3,667, none and 1,161 with the fixes.

Four more runs of the second set had a burst's p99 of 43 to 45 ms, against 22, 26, 56 and 4,661 ms for 0.1.0, the last under 52 s of steal. Its warm-up run had 159 ms.
Those runs deploy the 2 GiB example four times, and took 54 s longer in the median, so a deploy takes about 13 s more. The likely causes are the searches of its memory, and that its two
initializations now run in turn.
