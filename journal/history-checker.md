# The history checker

## Problem

The other tests each show one mechanism, and were written with it. None combined faults under load,
and none could notice a wrong assumption that its author shared with the code. The checker was
written from the promises, the contract and the docs. Its only undocumented inputs are the field
order of a credential, which names a worker's slot and epoch, and the way the database agent starts
its children.

## Making each promise observable

| Promise | Options | Choice |
|---|---|---|
| P1, P5 | Keep every response (350 bytes), or a digest | The guest stages its exact response as a ledger entry. The history keeps a 64-bit digest in 48 bytes an attempt, and the ledger says which execution won. |
| P2 | Report that the hook ran | That can never fail, because the SDK runs hooks and handler in order on one thread. The guest instead reports `restore/error` and asks for a request anyway. |
| P4 | Order commits by `committed_at`; add a trigger; order by `xmin` | Clock jumps break the first, and the second changes the product. A successor's transaction starts after its grant, which waits for the predecessor's commit, so transaction IDs are ordered, also across a failover. |
| P6 | Look for cold acknowledgements in an outage | A worker can start before the outage and commit in it, so the guest reports its start time. |

A general linearizability search was not needed: a key is a write-once register, and the ledger
holds its value. Three passes over the file and one over the ledger take 0.5 s for 105,000 requests.

## Injecting faults

- `up --ha` puts every node on 127.0.0.1, where a filter cannot tell who sent a packet. The injector
  starts the documented separate-machine commands, each in its own network namespace.
- Loss is an nftables rule on the router, because not every kernel has netem.
- Clocks: libfaketime rereads a file for a changing offset. A 45-line preload maps it instead. Time
  namespaces do not cover the real-time clock. The agent clears PostgreSQL's environment, so a run
  verifies that the server has the preload; otherwise the most important clock would never jump.
- Disks are tmpfs, so a full disk is a remount. The cost is that no unsynced write is ever lost.

## Defects found in the product

| Symptom | Cause | Fix |
|---|---|---|
| 8,746 function errors in 15 s, with one host's clock 40 s ahead | The host compared a credential's expiry, a time on the database's clock, with its own clock, and refused every staged entry | The expiry is tracked on the monotonic clock |
| A former primary was `unavailable` for good | After `pg_rewind` it needed WAL that the primary had removed. The streaming timeout covered only a server that accepts connections. | Progress is read from the startup process's title, and a stall leads to a copy |
| A member lost its data directory four times in under three minutes | SIGKILL for the shell that leads Patroni's process group left Patroni running. During a later rewind it tried to bootstrap, and removed the directory after each failure. | The group is killed when its leader exits, and Patroni cannot remove data |

None lost an acknowledged write, but the last two left two copies instead of three. The last broke
no rule: it was noticed because the injector's own snapshot failed.

## Mistakes in the checker

- The first guest waited only 20 ms for the answer to `restore/error`, then polled on another
  connection. Once in 120,000 requests the host read the poll first, which looked like a P2
  violation. Calls on two connections have no order, so the guest now waits for the answer.
- The control for a missing fence paused one host. In one of two runs no gateway then chose its stale
  workers, so there was nothing to catch. It now expires every host's lease.
- `skip_quorum_commit` is no usable defect here: the services refuse to start on that database.
- A kill first stops the machine, to list its processes. Under overload that took 17 s, and the stopped
  gateway's attempts counted as late. That interval is now a gateway outage.
- The 2 s that a worker may take from its grant to its first instruction was exceeded once, at 2.6 s,
  and reported as a P6 violation. The margin is unchanged. A rule on the grant's time would not need
  one, but a generation stops being a time after a clock jump.
- 20,000 open requests exhausted the recorder's descriptors, and its retries overloaded the machine.
  The recorder now stays within half its limit, and most long runs allow 3,000.

## Overload

All runs shared a 32-core machine with other work, at a load average of 300 to 700, so their
latencies mean nothing. Two observations need a quiet machine:

- With 20,000 waiting clients, one cluster needed 62 s to recover from a 5 s lease outage. Its hosts
  started a worker for each queued request, and one logged 2,826 restores that exceeded `hook_timeout`.
- A run at 6,600 requests/s failed with 13 responses later than 8 s. The recorder itself had not run
  for 9.6 s during several of them. For others, at 8.2 s, a starved gateway and a starved recorder
  cannot be told apart. The limit was not changed. On the final code the same seed had one, at 8.01 s.
