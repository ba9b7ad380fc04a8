# pyzmq and dask failed during initialization

**Found by** the model testers for clients and for clones.

| Symptom | Cause | Fix |
|---|---|---|
| pyzmq aborted with "Function not implemented" | Each of libzmq's threads sets the scheduling policy that it already has, and asserts success | `sched_setscheduler` succeeds and changes nothing for the three unprivileged policies. Allowing it would let a worker leave `SCHED_BATCH`. |
| It then aborted in a TCP `bind` | `getifaddrs` needs netlink, and libzmq tolerates only `EINVAL` and `EOPNOTSUPP` | A netlink socket fails with `EOPNOTSUPP` |

As after `fork`, a ZeroMQ context from before the checkpoint does not work in a worker, because libzmq compares PIDs.

**Still open.** `psutil.Process()` takes a missing `/proc/PID` for a process that has ended, so `import dask` fails if psutil is installed.
Giving initialization that directory without permissions, as under `hidepid`, made both work. It was undone: a model tester's function that catches only `FileNotFoundError` or `NoSuchProcess` no longer deployed.
A real `/proc` belongs to one PID namespace, so it would
cost a mount for each worker, and give the guest `/proc/self/mem` and the machine's statistics. Static files would report false figures.

**Tests.** `tests/system/introspecting_libraries.rs`.
