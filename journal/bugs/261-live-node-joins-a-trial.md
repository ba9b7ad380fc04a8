# A live node joined a trial restore

**Found by** a model tester for the operator's tools. A live node whose URL led to a trial, or that was restarted with the trial's URL, read from it and committed to it.

**Cause.** A later restore accepts the loss of a node's markers, and a node did not ask whether that restore was a trial.

**Fix.** A node refuses a trial that it has not used, unless it has `--trial`. Even then it refuses if its own last restore is not later than the trial's last live one, because it has used the original.
So a trial's nodes can use the next trial. `restore --online --trial` works under running nodes, which keep their server. Only a live restore claims the image store, so no schema changes.
`up` verifies its server's directory, and its nodes start on a trial with copied state directories.

The first fix had no option, and judged a node by its markers alone. It admitted a node with an empty state directory, which includes the default one for a new URL, and one whose database was restored after the trial's backup.

Up to release 0.2.0, a live restore did not have to claim the store. So a restore from before migration 26 refuses no new node.

**Open.** `accept_empty_image_store()` also claims the store, so nodes take a trial for live after that call. A fix needs a column for the restore's purpose.

**Test.** In `lost_commits`: `node_of_the_original_refuses_a_trial_restore_until_it_is_live`, `node_with_an_empty_state_directory_refuses_a_trial_restore_until_it_is_live`,
`node_refuses_a_trial_of_a_backup_that_precedes_its_own_restore` and `new_node_joins_a_restore_that_precedes_the_trial_option`.

**Cost.** Outside `up`, a trial's node needs `--trial`, and must not start with a copy of a live node's state directory. A restore by release 0.2.0 that claimed no store counts as a trial for a node that has not run since.
