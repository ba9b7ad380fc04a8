# Steal or regression

## Problem

The sustained rate on 32 cores fell from 5,543 resumes/s to 4,936 while features were added, and two bursts had a
`resume` p99 of 267 and 275 ms. Those runs had steal, so either could be the cause.

## Comparison

`python3 -m bench burst --runs 1` and the same for `sustained-all`, on one 32-core VM that ran nothing else. The builds
before the features (f4f9d64) and after them (ca9daed) ran alternately, each with its own suite, without a warmup.
Steal covers a whole scenario, with its deploys. The rows are in the order of the runs.

| Build | Burst: client p99, ms | `resume` p99, ms | Steal, s | Closed loop/s | Sustained/s | Steal, s (scenario's duration) |
|---|---|---|---|---|---|---|
| Before | 198 | 127 | 2.5 | 5,674 | 4,446 | 58 (57) |
| After | 204 | 119 | 2.0 | 4,695 | 4,695 | 33 (39) |
| Before | 174 | 79 | 0.8 | 5,452 | 5,914 | 2.6 (34) |
| After | 133 | 68 | 0.8 | 5,111 | 4,005 | 83 (62) |
| Before | 179 | 75 | 0.3 | 5,303 | 5,752 | 5.0 (34) |
| After | 37 | 14 | 0.1 | 5,864 | 3,906 | 70 (73) |

No burst had a refusal, and no answer was wrong. One trial of each build's search had refusals: 4,239 at 4,823/s in
the first row, and 4,222 at 5,111/s in the fourth. The closed loop has 256 clients before and 1,024 after, and it sets
the search's first rate, so the builds did not try the same rates.

## Result

- **The burst did not regress.** At similar steal the later build is as fast or faster. Its six runs, with
  [the earlier three](../decisions/first-burst.md), have a `resume` p99 of 14, 19, 68, 119, 275 and 267 ms in the order of their steal.
- **The sustained rate is undecided.** The later build's median is 4,005 against 5,752, but all of its runs had 33 s of
  steal or more, and only one of the earlier build's did. That one fell by a quarter, so steal alone can cause a drop of
  this size. The closed-loop ranges overlap.
- The later build had high steal in three runs of three, and 12 to 17 s in its three earlier runs. That may be chance, or
  it may provoke steal under sustained load, for example through more wakeups of idle virtual CPUs. This was not tested.
  Dedicated cores, and the same fixed rates for both builds, would decide it.

[A later trace](saturation.md) found the regression: the workers' CPU weight.
