# The history checker missed bug 101

**Found by** comparing the checker's load with the bugs that model testers had found.

**Cause.** No request had an entry that the database rejects.

**Fix.** The message load sends one such request, with a staged call, beside every eighth request. The existing rules then cover its batch, and its own commit or call is an `UncommittedMessage`.

**Open.** No fault drops unsynced writes.

**Test.** `messages_and_the_feed_hold_through_faults_under_load`. **Cost.** None.
