# Review of the retained address space

The question: can a worker change what the launcher executes, or what the slot's next worker starts with?

## Confirmed on a cluster

| Finding | Why the seeded test missed it | Fix |
|---|---|---|
| A guest can replace the instruction that runs the host's injected calls, and so choose the result of an `mmap`. The host wrote to that address through `/proc/PID/mem`, which ignores protections and `mseal`. The bytes stayed in the launcher's code page for later workers. | Its function writes only through its own system calls. | The host refuses the reserved addresses. |
| `mmap` or `mremap` over a whole anonymous mapping added or removed `MADV_WIPEONFORK` and `MADV_DONTFORK` for later workers. | Its random ranges rarely cover a whole mapping, and no worker both advises and moves one. | Each reset maps anonymous memory again. |

`process_vm_writev` was the first choice for the first fix, because it honours protections. It names a PID at each call, though,
and a guest's `exec` can release that PID. An open `/proc/PID/mem` stays bound to one address space.

## Found by reading, and left

- Clean file pages stay mapped, so fault counts from `getrusage` tell a worker which pages earlier ones have read.
- After `exec`, a guest controls the address at which the filter allows `PR_SET_MM_MAP`. The call then changes only its own new address space.
- Validation accepts a `clear_tid_address` in the reserved range. The kernel stores the worker's PID there only if the checkpoint could read
  that address, so it takes a forged manifest to set a start flag this way.

## Not run

Swap, KSM, reclaim, anonymous huge pages, an OOM kill, protection keys, and kernels other than 7.3. The seeded test has none of these and no
forked child. Its control removes the whole reset and the seals together, so it does not show that each step is needed.
