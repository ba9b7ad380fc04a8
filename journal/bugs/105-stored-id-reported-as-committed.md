# A stored request ID was reported as committed

**Found by** the model tester for messages. An Event with the ID of another caller's pending, dead or cancelled message got `Clonesafe-Committed: true`.

**Cause.** `Admission` did not say whether a commit or a message holds the ID.

**Fix.** It does. A conflict with a message keeps its status and type, and has neither that header nor that claim.

**Test.** `messages::verdicts::conflict_with_a_message_claims_no_commit`.

**Cost.** None.
