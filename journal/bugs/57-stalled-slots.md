# A stopped launcher, a paused host and an old kill each harmed others

Found by the model tester for the fleet.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A launcher that was stopped before its `exec` left the host without the image for good | `CLONE_VFORK` waits without a timeout | The host waits for the word that `CLONE_CHILD_CLEARTID` clears, for 10 s, and then kills the child. | `slot_failures.rs` |
| After a kill of a worker's child for memory, the slot's next worker was killed in its handler | A cgroup's `oom_kill` count never decreases | Such a slot is not reused. | `slot_failures.rs` |
| A host that was paused during its start blocked the start of all others on the machine | A blocking `flock` on the shared cgroup | After 2 s a host starts without the lock, and leaves the cleanup to another. | `cgroup.rs` |

A watchdog thread for the launcher was the first idea. A slot's thread cannot change its mount namespace while another thread shares its root directory,
and a joined thread may still do so. Each reuse of a slot now reads one more cgroup file.
