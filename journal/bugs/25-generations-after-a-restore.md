# Nonces and worker IDs repeated after a restore

**Found by** the model tester for the operator's tools. After one restore with a floor ahead of the clock, the next repeated 28 of 30 nonces.

## Cause

Generations were unique across a restore only while they followed the clock. Above it they were consecutive, and a clock that was behind had the same effect.

## Fix

A restore continues at twice the clock, and generations then follow the clock at a hundredth of its rate. So the first restore is safe with any
clock after 1998, and a later one with any clock that is past the first two hundredth of the time since the previous restore. If the counter is above that
value, or the clock is before the last restore, it moves by 2^40 and a random amount of up to 2^47. That case is safe with high probability, not by construction.

A host that kept running can have seen a higher, lost generation. The first fix continued just above it, and the model tester of that fix got 8 repeated nonces.
Such a report now causes the random step too, also in a database that was never restored: after a return from a restore to the original, the model tester
for the operator's tools got 41 of 900 worker IDs again. Test: `original_does_not_continue_from_a_generation_of_its_restore`.

| Option | Verdict |
|---|---|
| A fixed step | Two restores of one backup repeat each other. |
| Always a random step | It makes the common case, a correct clock, a matter of chance. |
| The clock in nanoseconds | Generations would pass 2^53, which JSON readers round. |
| Refuse without a floor | After a disaster nobody may know the highest generation. |

A backup of 488863d is accepted with its own procedure before a node has migrated it. The migration therefore moves the counters of a database that
was restored and has no live host. `up` also calls the procedure itself after the migration.

## A second restore with a clock that is behind

If its clock is before the first restore, nodes that knew the first one refused the database until the clock was corrected. Such a node now records its restore's time, so the next
`accept_restore` is dated after it and takes the random step. Test: `restore_with_a_clock_that_is_behind_is_accepted_by_a_second_call`.

If no node remembers the first restore, the second one has the same backup and the same clock as input, and nothing to tell it of the first. That needs the manual's floor.

## Test

`ledger::restored_counters::counters_do_not_repeat_after_a_floor_or_with_a_clock_that_is_behind`.

## Cost

Each allocation reads the one row of `clonesafe.history`.
