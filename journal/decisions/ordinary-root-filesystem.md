# An ordinary root filesystem

**Problem.** The hostname did not resolve, and `/dev/stdout`, `/bin/sh`, `find_library`, `shutil.copy2`, `psutil.Process()` and LLVM's OpenMP failed.
A function that uses none of them must get no further system call or mount in its resume.

| Need | Rejected | Chosen |
|---|---|---|
| The hostname | A constant one: libraries put it into IDs. A hosts file for each slot: one more mount. | A name service module, which glibc loads only when `/etc/hosts` lacks a name |
| `/dev/stdout`, `/proc/PID` | A real `/proc`: a mount for each worker, and `mem` can write the sealed code of a launcher that shares the address space. A FIFO: a child with redirected output would write to the log. | The same library replaces `open` in the guest, so the host grants nothing new |
| Preloading it | Always: a reset queries each mapping | Only if the function's files or settings name such a path, or it has psutil. A miss fails as before. |
| `find_library` | The real `ldconfig` and a cache. Patching `ctypes` misses JNA. | A script that lists the library directories |
| Extended attributes | Allowing them: one on `/tmp` itself could outlive its worker | `EOPNOTSUPP`, which copying programs ignore |
| LLVM's OpenMP | `KMP_AFFINITY=disabled` fails an assertion after a fork. With `none` or `norespect,none` alone, a worker on a host with four CPUs had the two of initialization. Ignoring `sched_setaffinity` breaks its legitimate uses. | `none`, and two calls that keep the mask across the child handlers, only if the image maps that library |

Static, musl and pure Go programs do not load the library. A pinned root filesystem does not get it, because what was scanned must be what runs.
It only gains `localhost`.

**Tests.** `tests/system/root_filesystem.rs`, `tests/system/introspecting_libraries.rs`.
