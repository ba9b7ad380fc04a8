# A session default disabled triggers, and `hostaddr` was ignored

**Found by** a model's reading of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With `session_replication_role = replica` as a default, the runner's own triggers did not fire: files were deleted under a backup, and old nodes' unique values were not indexed. | Only functions' sessions checked the setting. | A node resets it if its role may, and otherwise refuses the server. | `default_that_disables_triggers_is_overridden_or_refused` |
| A node connected to `host` although the URL had `hostaddr`. | The option was not copied to each member. | It is, and it decides whether the connection is local. | `hostaddr_decides_the_address_and_the_default_encryption` |

`ENABLE ALWAYS` would fire the triggers on a logical subscriber too, where they would fail or insert a row twice.
