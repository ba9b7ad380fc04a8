# An expiry hid a violation from the audit, and a time range took a week of probes

**Found** by reading the code.

## Violations

The first scan found two conflicting requests, and left the counting to a second scan that names them. If one had expired by then, the audit passed.
Repeated unique values had the same fault, because their 64-bit hashes needed the second scan to rule out a collision.

The first scan now counts everything, and the second only describes. A value's hash has 128 bits, which doubles its share of the temporary file.
Keeping 64 bits was rejected: a week of 10,000 values a second has about one collision.

**Test.** `audit_finds_each_seeded_violation` repeats each case with an expiry between the scans.

## Time ranges

The clock can jump, so ticks and commit times have no common order. `find_tick_range` therefore probed the index in each of a week's 604,800 ticks.
Maintenance now records the least and greatest commit time of each 512 ticks, once no commit can enter them. The search probes only the spans that
overlap its range, and the open key epoch. It also starts after the expired rows instead of reading through them.

| Option | Why not |
|---|---|
| A binary search | It is wrong after a clock jump. |
| An index on `committed_at` | Each commit pays for it, and the upgrade would have to build it. |
| Times in each key epoch | All requests of an earlier release are one epoch. |

A span takes one tick to record, so a week's backlog after an upgrade takes 20 minutes.

**Test.** `search_for_a_time_range_skips_the_ticks_of_other_spans` allows 3,000 index scans among 60,000 ticks with a clock jump.
