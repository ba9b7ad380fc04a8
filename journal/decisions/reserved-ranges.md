# Grants from reserved ranges

## Problem

A cold request on a replicated database made 12 round trips in series, three of them for its grant. The grant had a replicated
transaction and a marker sync of its own: 3.6 ms when idle, against 1.0 ms for the restore beside it. A start kept its permit
during that wait, so a slow commit also throttled a burst's restores. Commit f6590a6 had solved this before the rules for restores existed.

## Design

A lease node reserves a range of generations and grants from memory. The slot's takeover commits with the worker's first
write, and makes all checks that the grant made. `apply_takeovers` is the only routine that gives a slot to a generation.

| Question | Options | Choice |
|---|---|---|
| What orders a slot's takeovers? | f6590a6 compared generations, and needed a second set of slot rows from index 2^30, because 0.2.0 compares the host's sequence. | The sequence. Both releases share rows and one routine, and the fence does not depend on the order of generations. A host's floor still makes them increase. |
| Where do durable grants get their generation? | From the counter, each one lifts its host's floor above every range. One function with SQL would then force a reservation for each resume. | From the range too. |
| How long is a range? | A fixed 16,384 is lost with each new epoch, and each time that a host changes its lease node. A thousand registrations would advance the counter by 16 s of the clock, from which a restore continues. A limit by the database's clock gives no range while the counter is ahead of it. Interleaved ranges only help hosts that alternate, and hosts prefer one node. | Four generations for each one requested, plus 10 for each millisecond since the last reservation, up to 32,768. |
| How does a batch lock? | All takeovers, then all fences: two batches deadlock, which `lock_takeovers_first` shows. A PL/pgSQL loop, as in f6590a6: two or more statements for each takeover. | One `INSERT` over the sorted slots, whose filter locks the slots without a takeover. A batch without takeovers skips it. |
| What if a ledger node of 0.2.0 gets the first commit? | It ignores the takeover and answers "fenced", although a copy at a new node could commit. f6590a6 made the procedure report an unknown outcome, which fails the request. | New nodes mark their answers. Without the mark, the host commits the takeover alone, resends, and asks for durable grants until a new node answers. |
| How does a takeover commit alone? | A new method, which lease nodes of 0.2.0 lack | `GrantSlots` with the generation. An old node gives the sequence another generation, so the takeover fails for good, and the gateway runs the request again. |

A takeover gets a later sequence than its grant request had. Otherwise a hedged copy of that request at an old node would fence the worker.

## The model

`deferred_grants.rs` has two lease nodes, three workers of one slot, five writes and a registration.

| Scenario | States | Removed protections that it exposes |
|---|---|---|
| Expiry | 2,332,681 | |
| Release, as after a drain | 388,028 | The reservation, the floor, the host lock, the epoch and sequence checks; a range's exclusive end as `highest_seen` |
| Revoked version | 782,976 | The version check, the tombstone |
| Restore | 756,385 | The generations that it skips |
| Restore that loses the version | 583,643 | The check for lost versions |
| A ledger node of 0.2.0 | 280,208 | Trusting its rejection |

The tombstone is needed for finality, not for the fence. Without it, one copy of a commit sees the revocation and is
rejected, and another that read the version's state earlier then commits.

`sql_replay.rs` runs 600 interleavings in PostgreSQL with open transactions, and compares each lock wait, outcome and slot row.
Each of 14 mutated routines disagrees within 91 seeds. With equal weights for all seeds, the lost version took 311, so each seed now delays its own choice of steps.

## Cost

The backend's CPU time for one transaction with `check_fences`, in µs (medians of three runs on an overloaded machine):

| Items | All with a takeover | None |
|---|---|---|
| 1 | 129 | 41 |
| 4 | 186 | 54 |
| 32 | 813 | 157 |

A start that is restored and only waits for its grant no longer counts toward `max_starts`. That was not timed by itself.

## The host's process

At 400 cold requests a second on four overloaded cores, it took 1,550 µs and 143 system calls for each, without the worker and the launcher.

| Part | Share |
|---|---|
| Context switches and wakeups, within the other parts | 19% |
| The next worker's sockets, outside the request's path | 17% |
| HTTP/2 connections to the lease and ledger nodes | 9% |
| Killing the worker and closing its sockets | 7% |
| Binding parked threads to CPUs | 5% |
| The scheduler, the grant's own code and the credential | 2% |

A single-use worker is killed before its commit is sent. Yielding first gave a commit p50 of 9.4, 8.9 and 5.6 ms against 5.9, 9.5 and 5.8,
in a debug build. The expected gain of 0.1 ms is far below that noise, so the change was dropped.

## Wrong guesses

- Only a lease node commits a takeover alone. An independent test showed that a worker without a commit then returns no function error
  during a lease outage. An idle worker now commits its takeover at once. A cold request in that state still gets 503.
- The replay first gave sequences that increased across epochs, and so missed the removal of the epoch's comparison.
- The control for a paused lease node passed: its range was so short that it reserved the next one as soon as it continued.
