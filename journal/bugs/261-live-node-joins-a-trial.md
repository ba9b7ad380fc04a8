# A live node joined a trial restore

**Found by** a model tester for the operator's tools. A live node whose URL led to a trial, or that was restarted with the trial's URL, read from it and committed to it.

**Cause.** A later restore accepts the loss of a node's markers, and a node did not ask whether that restore was a trial.

**Fix.** A node that meets a later restore on another server than the one that it last used refuses a trial, if its own last restore is not later than the trial's last live one. So a trial's nodes can use the next trial, and
`restore --online --trial` works under running nodes. Only a live restore claims the image store, so no schema changes. `up` verifies its server's directory, and its nodes start on a trial with copied state directories.

**Not covered.** A node with an empty state directory, which includes the default one for a new URL, cannot be told from a trial's. Neither can one whose database was restored after the trial's backup.

**Test.** `node_of_the_original_refuses_a_trial_restore_until_it_is_live`.

**Cost.** Outside `up`, a trial's node must not start with a copy of a live node's state directory. A restore by release 0.2.0 that claimed no store counts as a trial for a node that has not run since.
