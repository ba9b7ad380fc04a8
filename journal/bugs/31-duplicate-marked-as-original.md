# Duplicates were told the wrong origin

**Found by** the model tester for request histories.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two attempts both got `Clonesafe-Replayed: false`, for up to a third of the IDs on a full host | A resent commit was recognized by its generation, body and deadline. One warm worker gave two attempts the same three. | The commit stores the attempt's random ID, which must match too | `ledger::attempts`, with the control `ignore_attempt_id` |
| A duplicate got another version's function error | Attempts were coalesced whatever their qualifier | The qualifier is part of the key | `duplicate_runs_the_version_of_its_own_qualifier` |
| A replay had a log tail | The shared attempt's tail, or a discarded execution's, was passed on | Every replayed response has an empty tail | `replay_has_no_log_tail` |

**Cost.** A column in `requests`, and a field in `RequestKey` and `StoredResponse`. A commit through a node of release 0.1.0 has no attempt ID, and is compared as before.
