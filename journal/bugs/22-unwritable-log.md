# A node aborts or hangs when its log cannot be written

**Found by** the model testers for the clients, the fleet and the operator's tools, and by the design review.

**Symptom.** With a full log disk or a closed pipe, every node and `up` died of SIGABRT at the next line, and again at each
start: 167 aborts of one host in 40 s, caused by one function's `print`. With a reader that had stalled, a host acknowledged
nothing, and `up` restarted no node.

**Cause.** tracing-subscriber reports a failed write with `eprintln!`, which panics on the same descriptor, and releases abort on a
panic. Writes were synchronous, on the runtime's threads.

**Fix.** Everything on standard error goes through `standard_error.rs`, and Clippy refuses `eprintln!` in the binary. A node queues
up to 8 MiB for one writer thread, drops what does not fit or fails, and logs the count later. The panic hook uses the same queue.
A database member also relays its children's output through it, since PostgreSQL blocks on a full pipe too. `up` starts a node
whose log file cannot be opened without one; before, it never started that node again.

**Options that failed.** `tracing-appender` starts its thread when the subscriber is built, and a host must have one thread until it
has entered its user namespace. Writing regular files directly would keep every line of a killed node, but a stalled log disk would
still stop the node.

**Cost.** A killed node loses its queued lines. The test harness therefore waits for each writer thread to be idle before it reads a log.

A node that exits first waited 2 s for its queue. Once, with 16 tests and a compiler on four cores, a node's last line was missing. The exit status was not
recorded, so that timeout is only the likely cause. It is now 15 s.

**Tests.** `system::log_failures`.

## The test that restarts killed nodes

`killed_nodes_are_restarted_and_a_stopped_node_is_left_alone` failed once in CI because `up` did not restart a node. The logs were
gone, and 3,290 kills did not repeat it, so the cause of that run is unknown. These causes give the same symptom, and are fixed:

| Cause | Fix |
|---|---|
| A failed log write ended that node's supervising task in a test build, and a log file that could not be opened prevented every start. | Above |
| The wait for a killed postmaster's backends, up to 30 s, ran on the runtime thread that sees all exits. A frozen backend delayed a gateway's restart by 29.4 s. | A start is prepared on a blocking thread. The wait after SIGKILL during a stop has a timeout too. Test: `blocked_preparation_delays_neither_another_restart_nor_the_stop` |
| With a `pid_max` of 32,768, concurrent tests reuse a PID within seconds, and the harness compared PIDs alone. | It compares start times too. |

Each assertion now has its own message. A failed restart prints the kernel's wait channels of the node and of `up`, and a failed test
keeps all logs below `target/tmp`. On a full data disk `up` restarts nodes but cannot replace `cluster.json`; it retries until it can.

**A lost last line.** `keys::node_that_missed_a_restore_and_a_rotation_exits_and_leaves_the_ring_alone` once found a node gone without its error in the log. Ten further runs beside other load did not
repeat that. By reading, the only path that drops a queued line at an exit is the flush's timeout, which was 2 s then and is 15 s now. That is not proven to be the cause, so the test prints the node's wait status.
