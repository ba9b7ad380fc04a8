# A restore changed directory listings, local connections and resource limits

Found by the model tester for clones. `tests/system/restored_state.rs` shows each case.

| Symptom | Cause | Fix |
|---|---|---|
| An open listing of 3,000 files repeated 1,363 and omitted as many | The old offset was applied to a directory in another order | An exhausted listing is restored at its end. A partly read one is refused: order and offsets depend on the kernel's version and on deleted entries. |
| A connection whose other end had closed lost its unread data | Every TCP socket without a peer in the process was reset | Only one that leads to the host, was not accepted or was reset stays reset. |
| A connection that both ends had shut down failed the deploy | `getpeername` fails for it, so it looked like a bound socket | `SO_PEERNAME` |
| Corked bytes were lost | They were in neither end's receive queue | The checkpoint pushes them first. |
| A local connection reported 127.0.0.1:9001 | It was made through the Runtime API's listener | It is made at its own addresses, before the listeners are bound. |
| A Unix socket with a relative path moved | It was bound in the final working directory | Refused, if the path no longer leads to a socket |
| `setrlimit` reverted | Limits were not saved | Those that the process changed are restored. |

`process_time` going back is no bug: CPU time starts at 0 in a new process, as after `fork`, and the kernel has no call that sets it.
