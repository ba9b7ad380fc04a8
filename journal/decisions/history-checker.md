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
  It then stayed within half its limit, and most long runs allowed 3,000, until the change below.

## Overload

The first runs shared a 32-core machine with other work, at a load average of 300 to 700, so their
latencies mean nothing. Two observations need a quiet machine:

- With 20,000 waiting clients, one cluster needed 62 s to recover from a 5 s lease outage. Its hosts
  started a worker for each queued request, and one logged 2,826 restores that exceeded `hook_timeout`.
- A run at 6,600 requests/s failed with 13 responses later than 8 s. The recorder itself had not run
  for 9.6 s during several of them. For others, at 8.2 s, a starved gateway and a starved recorder
  cannot be told apart. The limit was not changed. In the first long run the same seed had one, at 8.01 s.

## The first long run

These figures are from the 15 runs of `make history` and five more seeds, on one 32-core virtual
machine that other work held at a load average of 500 to 770.

| | Runs | Faults | Requests | Commits |
|---|---|---|---|---|
| All | 20 | 698 | 4,142,089 | 3,535,103 |
| Without a reported violation | 17 | 612 | 3,692,609 | |

No run lost, repeated or misreported a write, and the cluster recovered from every round: in 2.9 s
at the median and 36 s at most. The recorder skipped 23.6 million further requests at its limit of
open ones, so the runs show overload and not the nominal rates. Three runs failed a rule that depends
on time:

| Seed | Report | Evidence |
|---|---|---|
| 1, at 6,600 requests/s | One response after 8.01 s | Unexplained; the recorder stalled for another 0.7 s in that attempt |
| 11 | 13 attempts without a response for up to 12 s | Those examined were open during a `restart-cluster`, in which the injector stops a gateway before it kills it. That time is now exempt. |
| 15 | 53 commits by workers that started in a lease outage | Those examined are of one worker. It got its grant 40 ms before the outage, and started 2.6 s later. |

[The second long run](../runs/history-checker.md#the-long-run) used seeds 1 to 15 on later code, with the
same limits and the exemption above, and had no report.

## The recorder at 20,000 open requests

Its HTTP client kept 2,048 idle connections and closed the rest, and an abandoned connect kept its descriptor.
The limits of 10,000 and 3,000 that followed made the tests weaker. The recorder now has its own pool, in
which one request uses one descriptor and an idle connection is closed only to open another. Our machines
allow 20,000 descriptors and refuse a higher limit, so it holds 19,900 requests there.

| Machine | Runs at that limit | Latest send | Own stalls within one attempt |
|---|---|---|---|
| Its own | 5 | 17 to 45 ms | None |
| Its own | 1 | 270 ms | 1.1 s, unexplained |
| Shared, load average 50 to 450 | Seed 2 of `make history`: 36 faults, 961,421 requests, no violation | 2.6 s | 6.6 s |

## Responses just after 8 s

The gateway's deadline is 7.5 s from when it parses a request. Counting from `accept` is not possible in
general, since clients open connections long before they use them. The remaining 0.5 s covers the socket's
queue, the timer's delay and the client's own scheduling, which a starved machine exceeds. The recorder
subtracts only those of its own stalls that last over 50 ms. The response at 8.01 s, at a load average above
500, fits that, and one at 8.12 s recurred in a system test at 300. No response took over 7.6 s on
separate machines.

In an outage, thousands of attempts reached the deadline in each second. One with no running dispatch now ends
1.5 s earlier. One whose handler runs cannot, because the default timeouts add up to 7 s.

## The runs at ca9daed

| Run | New requests/s: warm, cold, SQL | Faults | Operations | Requests | Commits with SQL | Skipped requests | Violations |
|---|---|---|---|---|---|---|---|
| Seeds 1 to 4, at once on a 32-core machine | 1,000, 100, 40 each | 140 | 40 | 1,727,777 | 49,252 | 80,299 | 0 |
| Rolling restart and six key rotations, with one build | 300, 40, 40 | 0 | 18 | 33,135 | 2,821 | 0 | 0 |
| The primary's disk is full | 0, 0, 150 | 4 | 0 | 4,788 | 3,901 | 0 | 0 |
| [16 separate machines](../runs/faults-on-separate-machines.md#sql-load-and-key-rotations), 10 minutes | 2,000, 200, 40 | 61 | 20 | 1,587,100 | 23,004 | 228,728 | 0 |
| The same machines, with [two lease outages](../runs/faults-on-separate-machines.md#losing-the-primary-or-the-lease-service) | 5,000, 500, 0 | 2 | 0 | 524,711 | 0 | 598,280 | 0 |

Other work shared the 32-core machine, and the recorder stalled for up to 8.4 s in one attempt. On separate machines the slowest
response took 7.85 s. No run was abandoned or repeated. Commit 8f2dfc0,
the first candidate, did not compile.

On separate machines, a seeded schedule of signals (215 s) overlapped a seeded one of network faults. Seeded power losses (60 s)
and the faults of the primary followed. The 8 s rule exempted the two pauses of a gateway, and 1 s on each side of its four kills.
No partition separated the client from a gateway, and no gateway lost packets or power. Each gateway had its own copy of the
store, so there was no deploy and no rotation of the image key. `clonesafe audit` was clean, and no log had a panic;
the destroyed machine's log was lost. Rotations that met an outage were repeated until they succeeded.

Two rehearsals at 236ea44 had no violation either: a lease outage (360,095 requests, usual latency after 3.1 s), and
a power loss on the primary with five rotations (66,744 requests, a stall of 2.4 s).

**A wrong guess: 17 s are enough for a killed primary to rejoin.** The schedule paused the new primary then. The former one was
still in `pg_rewind`, whose interruption leaves a member empty. The one trusted member rightly refused a promotion, and commits
stopped for the whole pause. The former primary then made a full copy, and was trusted 72 s after its restart. Later faults waited
for three trusted members, and the pause was injected once more in that state. Both stalls are reported. An undisturbed rewind
took 14 to 16 s; where that time goes was not examined.

**More hosts did not make the recovery from a lease outage reliably 3 s.** It took 3.1, 5.0 and 2.5 s on 48 host cores, against 5.5 s on 12.
In the rehearsal no machine was more than 60% busy during the drain, so host CPU is no longer the limit. The first 0.5 s pass before any commit.
TCP segments to the lease nodes peaked at 1.3 times the usual rate; calls were not counted.

### Review of the changed tests

| Change | Finding |
|---|---|
| SQL load in the run with every fault | Stricter: the same faults, staged rates and rules, and the rules for a function's tables as well. |
| The control of the SQL fence gained cold load | Its mutation also unfences staged commits, and it does not assert whose write was stale. Without the SQL load it had no violation, and with it 174 stale writes (one run each), so they are the SQL function's. |
| The control of revocation | It shows that `FencedWrite` fires, with the crudest defect and only for staged commits. The race with a running handler is left to `promises::versions`. |
| Lower rates and 30 s of retries in the short rolling restart | It replaces no committed test, but is weaker than the run that found the SQL congestion and cannot detect it. It also passed at the other tests' rates and 5 s of retries (one run, 32 cores). |
| The cancel of an unreplicated SQL commit moved out of a `select!` | As strict: an acknowledgement during the cancel is seen by the next poll. |
| The fork segment's control accepts a panic, or 50 refused requests for WAL | The positive test is unchanged and fails on either outcome. The control was slightly looser: it inferred from the log that the standby is stuck. It now also requires that no write was acknowledged, and does not assert that writes have stopped. Reviewed, not run. |
| Two tests that pass descriptors share a lock | Their assertions are unchanged. Their collision was real interference between guests, which is now a stated boundary. |
| The SQL tests of isolation, load and an existing database | Stricter: assertions and controls were only added or adapted to renamed columns. |

## The runs at f05bd50

| Run | New requests/s: warm, cold, SQL | Faults | Operations | Requests | Commits with SQL | Skipped requests | Slowest response | Violations |
|---|---|---|---|---|---|---|---|---|
| Seeds 1 to 4, at once on a 32-core machine | 1,000, 100, 40 each | 140 | 40 | 1,907,853 | 53,349 | 134,518 | 9.06 s | 411 of `LateResponse`, in seeds 2 to 4 |
| Seeds 2 and 3 again, two at once | The same | 70 | 20 | 821,341 | 23,037 | 61,688 | 7.65 s | 0 |
| Rolling restart and six key rotations, with one build | 300, 40, 40 | 0 | 18 | 34,639 | 2,949 | 0 | 3.38 s | 0 |
| 14 separate machines, 10 minutes | 2,000, 200, 40 | 53 | 36 | 1,486,313 | 21,152 | 287,813 | 7.52 s | 0 |
| The same machines, 150 s | 5,000, 500, 40 | 6 | 9 | 964,714 | 5,703 | 133,321 | 7.55 s | 0 |
| The same machines, 50 s | 1,000, 100, 40 | 2 | 0 | 71,437 | 2,110 | 3,671 | 7.52 s | 0 |

No rule, limit or seed was changed, and no run was abandoned.
One rehearsal at f74cfda had deploys, a canary and a rotation of the image key during three failovers: 43,169 requests, no violation.

### One machine: responses after 8 s

| Seed | Clusters at once | Requests | `LateResponse` | Slowest response, less the recorder's stalls | The recorder's longest stall in one attempt |
|---|---|---|---|---|---|
| 1 | 4 | 466,723 | 0 | 6.33 s | 12.5 s |
| 2 | 4 | 506,508 | 79 | 8.80 s | 18.1 s |
| 3 | 4 | 459,104 | 312 | 9.06 s | 14.6 s |
| 4 | 4 | 475,518 | 20 | 8.97 s | 13.4 s |
| 2 | 2 | 439,483 | 0 | 7.61 s | 4.2 s |
| 3 | 2 | 381,858 | 0 | 7.65 s | 4.1 s |

No other rule fired, every round recovered, and no log has a panic. A failed run skips `clonesafe audit`.

The 411 attempts fall into five episodes, each during an outage or packet loss of the primary or just after one, when up to
19,900 requests are open. In each of them the recorder, which runs no code of the product, had stalled for 0.5 to 4.9 s. It
subtracts its own stalls over 50 ms, but not the gateway's, and the deadline leaves only 0.5 s for both.

No other load ran on the machine. With four clusters it had 142 runnable threads at the median and 451 at most; with two, 24 and 227.
Seeds 2 and 3 were repeated once, with two clusters, to test that explanation; there was no time for seed 4. The gateways' own
scheduling delays were not measured, and ca9daed was not run alongside, so a regression under saturation is not excluded.

**A wrong guess: four clusters fit on 32 idle cores.** The same four seeds had passed at ca9daed beside other work.

### Separate machines

Members had 8 cores; the client, two gateways, two ledger nodes and three hosts 4; two lease nodes and an S3 server 2. Hosts ran as root,
with CPU affinity and without cgroups. The shared store allowed deploys and rotations of the image key. The rules for operations
apply only in `run`, so these runs checked P1 to P6, the function's tables and the contract.

| Run | Faults | Operations |
|---|---|---|
| 10 minutes | Seeded and overlapping: 21 SIGKILLs, 7 pauses of 30 s, 9 partitions (5 one-way), 3 periods of 25% packet loss. Then 6 seeded power losses of other nodes than members. Then, each with three trusted members: power loss on the primary and on all members, the primary's disk full, the primary paused, a lease outage of 25 s, the primary cut off, and its machine destroyed and replaced by an empty one. | 24 rotations, 12 deploys |
| 150 s, on a new database | Power loss on the primary and on a ledger node, a ledger node and a host paused, 200 IOPS on all members for 10 s, power loss on all members | 6 rotations, 3 deploys |
| 50 s | A standby killed, and the primary paused for 15 s meanwhile | |

The 8 s rule exempted one pause of a gateway, and 1 s on each side of its one kill. Two rotations got 503 during an outage, and were
repeated. `clonesafe audit` was clean after the first two runs, and no log of theirs has a panic. The destroyed machine's log was fetched shortly before.

The three longest gaps between commits, of 41, 35 and 33 s, each had a member paused and another restarting. In the 150 s run,
commits stalled for 2.6 s after the primary's power loss, and for 18.8 s after that of all members.

### Both standbys copied the database without need

The gap of 41 s had a pause of only 30 s. A standby had just restarted and was not trusted, so the other rightly refused a promotion.
Within 0.15 s of the primary's return, both standbys stopped their servers and ran `pg_basebackup`, the trusted one too. Commits
resumed 11 s later, and that time grows with the database. A copy is staged beside the old data, so nothing was at risk.

`Elector` adds to `stall_duration` while the leader is silent. At the returned primary's first status, `follow_leader` sees a standby
that lags and has made no progress for over `STREAMING_TIMEOUT`. The duration now starts again when the leader returns. A simulation test
failed before that change; the runs above were not repeated after it.

The 50 s run tried to reproduce it, and the standby did not copy. Probably it is a race between that status and the first WAL.
The checker cannot see it: its clusters are small enough to copy in a second or two, and it allows a recovery 120 s.

## The runs at a81f529

| Run | New requests/s: warm, cold, SQL | Faults | Operations | Requests | Commits with SQL | Skipped requests | Slowest response | Violations |
|---|---|---|---|---|---|---|---|---|
| Seeds 1 to 4, at once on a 32-core machine | 1,000, 100, 40 each | 140 | 40 | 2,259,365 | 62,363 | 284,908 | 11.60 s | 818 of `LateResponse`, in every seed |
| Rolling restart and six key rotations, with one build | 300, 40, 40 | 0 | 18 | 33,705 | 2,859 | 0 | 3.01 s | 0 |
| 14 separate machines, 10 minutes | 2,000, 200, 40 | 60 | 36 | 1,585,832 | 23,022 | 186,812 | 7.50 s | 0 |
| The same machines, 150 s | 5,000, 500, 40 | 7 | 9 | 752,229 | 4,475 | 343,962 | 7.32 s | 0 |

No limit, seed or workload was changed, and no run was abandoned or
repeated. Response times now come [from the kernel](late-responses.md), so the counts are not comparable with those at f05bd50.
Two rehearsals on earlier commits had no violation: 333,063 requests on separate machines, and 4,099 on one.

### One machine: still responses after 8 s

| Seed | Requests | `LateResponse` | Of those, sent in the first 50 s | Slowest response | The recorder's longest stall in one attempt |
|---|---|---|---|---|---|
| 1 | 547,583 | 280 | 280 | 11.26 s, which got none | 22.7 s |
| 2 | 593,173 | 26 | 22 | 8.80 s | 18.2 s |
| 3 | 555,251 | 55 | 33 | 11.60 s | 16.6 s |
| 4 | 563,358 | 457 | 457 | 9.39 s | 24.7 s |

No other rule fired, every round recovered within 51 s, and no log has a panic. A failed run skips `clonesafe audit`.

In the first round, all four clusters pause a host, another's workers and a ledger node at the same time. In that minute `vmstat`
showed 13 to 31% of CPU steal, against 0 to 1% at f05bd50, and up to 2,380 runnable threads. The files for the separate
machines were also packed on this machine in the first two minutes. The other 26 attempts are spread over later rounds, with at most 6% of steal
over 30 s. Three of them took 11.6 s, at a gateway that was starting after `restart-cluster`; the cause was not found.

**A wrong guess: the response margin had removed the late responses.** Two runs of one minute with a database outage had none.
They did not have these rounds.

### Separate machines

The machines and their sizes were as at f05bd50.

| Run | Faults | Operations |
|---|---|---|
| 10 minutes | Seeded and overlapping: 25 SIGKILLs, 7 pauses of 30 s, 9 partitions (8 one-way), 5 periods of 25% packet loss. Then 7 seeded power losses of hosts, lease and ledger nodes. Then a standby killed and the primary paused for 30 s meanwhile, power loss on the primary and on all members, a lease outage of 25 s, the primary cut off, and its machine destroyed and replaced by an empty one. | 24 rotations, 12 deploys |
| 150 s, on a new database | A standby killed and the primary paused for 30 s meanwhile, power loss on the primary, a ledger node and a host paused, packet loss on another host, power loss on all members | 6 rotations, 3 deploys |

The 8 s rule exempted one pause of a gateway, and 1 s on each side of three kills. One deploy found its gateway down, and one rotation
got 503; both were repeated. `clonesafe audit` was clean after each run, and no log has a panic. The destroyed machine's log was fetched shortly before.

No standby copied the database without need. The paused primary stopped commits for 30.4 and 30.6 s, against 41 s before the fix.
The only copies were those of new members and of the empty replacement, which was trusted after 33 s.

The power loss on all members stopped commits for 33.7 and 21.7 s. In the first case one standby had no restartpoint yet, and replayed
1.9 GB of WAL for 29 s. The election needs all three, so the other two waited for it.

### Review of the changed tests

| Change | Finding |
|---|---|
| The recorder's times come from the kernel | Stricter: a stall between the request and the response excuses nothing, and neither does a retransmission. Only the rounding to timer ticks could excuse a late response, so 20 ms now count against the gateway. |
| The test of a continued worker kills the other workers first | As strict: the pause, the stale request and the assertions are the same. |
| The test of a short database outage shut the server down | Weaker: no test then showed that a lease of 10 s and a waiting commit outlast a crash. It crashes again, and recovers without `fsync`. |
| Standbys that only have to be absent shut down; long tests refresh their credential key | As strict. The primaries still crash. |
| The harness waits until SIGSTOP has taken effect | Stricter |
| Three tests of workers wait for readiness without a timeout; four functions do not hedge | The assertions are the same. No test now depends on the grace period being 50 ms. |
| The fork segment's control also removes the rebuild | Needed, or the new protection would repair the standby. The positive test is unchanged. |
| Shared helpers, and the isolation tests | The assertions were kept, except that one setup no longer requires exactly one worker. |

## The runs at b037cdc

[Guarantees](../runs/history-checker.md#the-latest-runs) has the totals. Since a81f529, routing has a deadline, delayed attempts have a wider
response margin, and a checkpoint may keep blocked threads stopped. No limit, seed or workload of the one-machine run was changed, and
no run was repeated. No rule fired, and no log has a panic.

### One machine: no late response, and no steal

The slowest responses of seeds 1 to 4 took 7.47, 7.51, 7.52 and 7.52 s. Nothing else ran. `vmstat` showed 0% of steal in every
5 s sample, and up to 819 runnable threads.

**This does not show that the gateway's changes removed the late responses.** The machine was also less loaded than at a81f529, and the
same seeds had passed once before those changes: at 8f9e181 on another idle 32-core machine, with 1,754,104 requests, a slowest response
of 7.50 s and 6.6 s of steal. That run was the author's, not an independent one.

### Separate machines

The machines and their sizes were as at f05bd50. In the 5 minutes, steal was 0 to 2% on average for each, and 14% at most.

| Run | Faults | Operations |
|---|---|---|
| 5 minutes | Pauses of 30 s: a host and a ledger node at once, and later the primary. SIGKILLs: a ledger node, a host, a lease node, a member and a gateway. A host cut off from the ledger and lease nodes for 15 s. | 12 rotations, 6 deploys |
| 45 s, on the same database | Power loss on the primary | |

The power loss was meant for the first run, whose load had ended before it was injected. The 8 s rule exempted 1 s on each side of the
gateway's kill. Commits stalled for 2.7 s at the primary's pause, 13.3 s at the member's kill 10 s after that pause, and 2.6 s at the
power loss. `clonesafe audit` printed nothing within the 25 s that it was given, so these two runs have no audit.

### Review of the changes

| Change | Finding |
|---|---|
| The deadline on routing | Its 429 precedes any dispatch, so no handler has run. Routing was already cancelled at its inner timeouts. No test reaches it. |
| The wider margin | It only ends attempts earlier, by at most 3 s as before. No test covers the new factor. |
| The checkpoint keeps blocked threads stopped | An image still needs every thread stopped in a system call, and futex waiters are checked anew in each attempt. The commit has no test. |
| The test of a short outage crashes the database again | Stricter. The assertions are the same, and the services cannot reach the server while it recovers without `fsync`. |
| 20 ms of rounding count against the gateway | Stricter for the 8 s rule. Its unit test's bounds moved by the same 20 ms. |

## Known gaps

- An attempt is exempt from the 8 s rule if its gateway was stopped or cut off for any part of those 8 s.
- Hosts run with `--spare-slots 32`, not the default of 8 for each core.
- The failover tests remove a killed member's shared memory, as a reboot would. The history checker's
  kills do not.

## The injected full disk did not stay full

The test of a primary's full disk failed on an idle machine, and in six of six repeats. etcd exits on a full
disk, which frees its 64 MiB of preallocated WAL. The primary could then write, reported `disk almost full`,
and was rightly not replaced. The injector now refills the disk ten times a second, and four of four runs
replace the primary. Earlier full-disk faults in this checker may have lasted for less than a second.
