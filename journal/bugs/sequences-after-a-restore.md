# A function's sequences repeat their values after a restore

**Found by** the model tester for the operator's tools, by reading.

**Symptom.** After a restore, a sequence or identity column of a function's own schema issues again the values that it had issued since the backup. The database holds no duplicate, but a
caller can hold two equal invoice numbers. `unique_fields` does not notice, because the record of the first value is lost too.

**Cause.** A sequence is part of the backup. `accept_restore` advances only the runner's own counters.

**Why the procedure does not advance them.** A safe step must exceed the number of lost values, and stay within what the function can use. The restored database knows neither bound:

- Two histories with one backup can have issued any numbers of values. The runner's counters continue from the clock because their rates are known, and a function's is not.
- The sequence's own maximum is not its limit. Its values can go into an `integer` column, a JSON number that is exact only to 2^53, or `lpad(value, 8)`, which truncates. A large step
  would then fail every payment after the restore, or itself cause duplicates.

A counter in a table repeats in the same way, and no procedure could find it.

**State.** Open, with no fix left to try. The manual lists it among what a restore loses, with the statement that advances a sequence. The SDKs' IDs do not repeat.

**Test.** `known_issue_sequence_of_a_function_repeats_after_a_restore`.
