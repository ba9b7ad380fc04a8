# The upgrade failed running calls of 0.3.0

**Found by** a model tester, in a rolling upgrade: old nodes logged "cache lookup failed for function".

**Cause.** Migration 37 dropped `enqueue_messages`, `claim_outbox` and `form_cell` to add parameters. A call that waited for the migration's table locks continued without its routine.

**Fix.** The new parameter lists have new names, and the released routines call those.

**Test.** `cells_and_messages_of_the_last_release_survive_an_upgrade_and_a_downgrade` checks that each routine of 0.3.0 in the schema `clonesafe` keeps its OID.

**Cost.** None.
