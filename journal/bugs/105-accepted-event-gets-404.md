# The retry of an accepted Event got 404

**Found by** the model tester for messages. It followed `delete` or `revoke`. A message whose ID another invocation had committed could also become a dead letter.

**Cause.** Events had their own copy of the synchronous path's admission, without its lookups and its share of a cell.

**Fix.** Both call `prepare_request`. An Event that would be rejected first looks its ID up among the messages and the commits. So does a delivery, before
`target_not_found` or `max_age_exceeded`.

**Test.** `messages::verdicts::accepted_event_keeps_its_answer_after_the_functions_deletion`.

**Cost.** Lookups for a rejected Event and for a new dead letter.
