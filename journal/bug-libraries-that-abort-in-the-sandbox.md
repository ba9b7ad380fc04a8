# pyzmq and dask failed during initialization

**Found by** the model testers for clients and for clones.

| Symptom | Cause | Fix |
|---|---|---|
| pyzmq aborted with "Function not implemented" | Each of libzmq's threads sets the scheduling policy that it already has, and asserts success | `sched_setscheduler` succeeds and changes nothing for the three unprivileged policies. Allowing it would let a worker leave `SCHED_BATCH`. |
| It then aborted in a TCP `bind` | `getifaddrs` needs netlink, and libzmq tolerates only `EINVAL` and `EOPNOTSUPP` | A netlink socket fails with `EOPNOTSUPP` |
| `import dask` raised `NoSuchProcess` if psutil was installed | psutil takes a missing `/proc/PID` for a process that has ended | Initialization has that directory without permissions, as under `hidepid`. psutil accepts that. |

As after `fork`, a ZeroMQ context from before the checkpoint does not work in a worker, because libzmq compares PIDs.

**Still open.** `psutil.Process()` fails in a worker, and so does a first `import dask` in a handler. Calls that read `/proc/stat` fail everywhere. A real `/proc` belongs to one PID namespace, so it would
cost a mount for each worker, and give the guest `/proc/self/mem` and the machine's statistics. Static files would report false figures.

**Tests.** `tests/system/introspecting_libraries.rs`. **Cost.** A function that stores a `psutil.Process` and reads it only in a handler now fails there, and not in `deploy`.
