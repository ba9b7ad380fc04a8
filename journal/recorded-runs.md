# Recorded runs

These are runs of version 0.1.0 and of later development builds. "Current" means the build at the time of a run.
The manual has today's figures.

## The latest runs

All used a release build of commit b037cdc, and none was repeated. None had a violation.

| Run | New requests/s: warm, cold, SQL | Faults | Operations | Requests | Commits with SQL | Skipped requests | Slowest response |
|---|---|---|---|---|---|---|---|
| Seeds 1 to 4, at once on a 32-core machine | 1,000, 100, 40 each | 140 | 40 | 1,955,060 | 55,387 | 100,184 | 7.52 s |
| Rolling restart and six key rotations, with one build | 300, 40, 40 | 0 | 18 | 34,339 | 2,920 | 0 | 3.09 s |
| 14 separate machines, 5 minutes: kills, pauses and a partition | 2,000, 200, 40 | 9 | 18 | 867,229 | 12,603 | 19,328 | 7.32 s |
| The same machines, 45 s: power loss on the primary | 2,000, 200, 40 | 1 | 0 | 131,178 | 1,865 | 0 | 3.71 s |

Each seed had `--fault-count 30 --command-count 10`, and the rounds `pause-workers:host-0:30s,pause:host-1:30s:1,pause:ledger-0:30s:2`
and `hung-disk:primary:10s,ledger-partition:host-0:8s`. Four clusters saturate that machine, but it had no CPU steal this time.
**The same seeds [violated the 8 s limit](history-checker.md#one-machine-still-responses-after-8-s) 818 times at a81f529, mostly
under 13 to 31% of steal.** The gateway has since been [starved on purpose](../docs/evaluating/guarantees.md#every-attempt-is-answered-within-8-s).

The journal has the [faults and the analysis](history-checker.md#the-runs-at-b037cdc), and the earlier runs.

## The long run

These figures are from one `make history` at commit 1cd2749: seeds 1 to 15, eight clusters at a time,
on one 32-core virtual machine. That commit had neither SQL load nor operations.

| Runs | Faults | Requests | Attempts | Commits | Skipped requests | Violations |
|---|---|---|---|---|---|---|
| 15 | 518 | 7,589,749 | 9,556,355 | 6,438,994 | 10,526,537 | 0 |

The cluster recovered from all 234 rounds: in 2.1 s at the median and 40 s at most. The slowest
response under the 8 s rule took 7.78 s, not counting stalls of the recorder.

Eight clusters overload that machine: its load average was 350 to 430 when sampled. The recorder
skipped 58% of the scheduled requests at its limit of open ones, which was then 3,000 in 14 of the runs.
So the runs show that the promises hold under faults and overload. They do not show the nominal rates
or any latency. Only seed 2 has been repeated with the current limit, and had no violation.

An [earlier run](history-checker.md#the-first-long-run) at a higher load average had three
reports from rules that depend on time.

## Faults on separate machines

Each node ran on a separate virtual machine (AMD EPYC, about 2 ms of round trip through tunnels that use
the machine's own cores). The machines were shared, and their speed varied by a factor of two. Clients
were the history recorder, `clonesafe-history`, and its checker read each record. The failovers in this
section are those of version 0.1.0, which take about 2 s longer.

### Random faults

Clusters of machines with 1 or 2 cores got 1,000 warm requests and 100 resumes a second, with duplicates
and bursts. The first four rows are from earlier code, with at most 10,000 open requests, and the last two
had up to 19,900. In the first row, up to three faults overlap.

| Faults | Count | Requests | Violations |
|---|---|---|---|
| 238 SIGKILLs, 60 pauses of 30 s, 103 clock jumps of up to 1 h, 17 full, 11 old and 6 empty disks, 9 restarts of everything | 444 | 4.2 million | None of P1 to P6. Four connections to a killed gateway closed after 8.0 to 8.3 s. |
| Two of those five schedules again, after the last fix | 181 | 1.7 million | None |
| 85 partitions, 55 periods of 20 to 30% packet loss, 100 power losses (11 on the primary) | 240 | 4.1 million | None |
| 15 power losses on all members at once, 5 members' machines destroyed (4 primaries) | 20 | 2.0 million | None |
| 8 power losses, 6 lease outages of 28 s, 7 pauses, 4 kills, 8 partitions, 4 periods of 25% packet loss | 37 | 0.77 million | None; the slowest response took 7.5 s |
| Power loss on the primary, then on all members; the primary's machine destroyed | 3 | 0.32 million | None |

A power loss drops unsynced writes. After one on all members, commits resume once each has replayed its
WAL since its last checkpoint: in 11 to 18 s, and once in 39 s, with 1.5 GB of WAL on 2 cores. There can be up to 4 GB.

### SQL load and key rotations

A [run at commit ca9daed](history-checker.md#the-runs-at-ca9daed) had members, gateways and six hosts with 8 cores, and lease and ledger
nodes with 4. Its first 54 faults were drawn from seeds, and overlapped: 19 SIGKILLs, 13 pauses of 30 s, 9 partitions (2 of them
one-way), 5 periods of 25% packet loss and 8 power losses. Five keys rotated four times each. The other seven faults were:

| Fault | Commits stall for |
|---|---|
| SIGKILL of the primary's member | 2.5 s |
| The new primary is paused for 30 s, while the former one is still being rewound | 30.5 s; see [Limits](../docs/operating/high-availability.md#limits) |
| The primary loses power | 2.6 s |
| All members lose power, and start again after 1.5 s | 7.6 s |
| All packets from the primary are lost | 2.5 s |
| The primary is paused for 30 s | 2.4 s |
| The primary's machine is destroyed | 2.6 s |

Only the stall of 30.5 s expired host leases. Among the drawn faults, those that affected two members at once stopped commits for 11 to 32 s.

### Losing a node at full load

The load was 500 resumes and 5,000 warm requests a second, plus 20% duplicates. The three hosts, gateways
and ledger nodes had 4 cores each, the lease nodes 2, and the members 8. Each fault lasted 12 s. The client
left a gateway that missed its health checks for 150 ms.

The table has each fault's p99 in ms, retries included, over fixed windows of 5 s: the window in which the
fault starts, and in parentheses the worst one until 12 s after its end. The target is 250 ms.

| Node | Killed | Paused | Cut off |
|---|---|---|---|
| Host | 38 (92), 59 (59) | 65 (65), 58 (63) | 57 (57), 77 (79) |
| Gateway | 56 (85), 118 (118) | 121 (121), 147 (217) | 120 (120), 231 (231) |
| Lease | 48 (57), 47 (48) | 40 (44), 71 (94) | 123 (123), 48 (52) |
| Ledger | 59 (65), 61 (92) | 62 (87), 46 (50) | 127 (127), 41 (69) |

No request needed a second retry. Without a fault, p50 was 25 ms and p99 about 50 ms.

The target needs a primary with spare CPU. With 4 cores it was 75% busy, and one host lost 20% of its CPU
time to other virtual machines. The median window then had a p99 of 205 ms, fault or not. The same 24 faults
stayed under 250 ms in only 6 cases and reached 643 ms, still without a second retry.

### Losing the primary or the lease service

These runs had the same load, and members with 4 cores unless stated.

| Event | Result |
|---|---|
| The primary's machine is cut off, destroyed, or loses power (8 cores) | Commits stall for 2.4 to 2.5 s; 2.5 to 3.4 s with 2 cores. No host lease expires. |
| The primary's disk is full | Commits stall for 2.7 s |
| The primary's filesystem is frozen | Commits stall for 4.0 and 4.6 s |
| An empty machine replaces a member | It is trusted after 23 s, with 1.9 million requests stored. |
| Both lease nodes are down for 60 s, with 19,900 requests waiting | From 1 s after their return, new requests have a p99 of 240 to 390 ms and need no retry. It is back at the usual 100 to 150 ms after 6.5 s, when the backlog has drained. The target is 3 s. |
| The same with 8 cores | The p99 of new requests is 280 to 400 ms for 2 s, 140 to 150 ms from 2.5 s, and the usual 55 to 65 ms after 5.5 s. |
| The same with six hosts and two gateways of 8 cores, twice at commit ca9daed | From 1 s after their return, the p99 of new requests is 190 to 310 ms. The backlog has drained after 3.5 and 2.5 s, and p99 is at the usual 75 to 130 ms after 5.0 and 2.5 s. |
| Packets to the lease nodes in the busiest second of the first outage and recovery | 1.5 times the usual rate |

About a third of that backlog needs a resume, so the resume rate of three hosts bounds its drain. With six,
one of the two outages met the target.

### An hour without faults

With 4-core members, the 2 GiB `tokenize` example got 500 resumes and 5,000 warm requests a second. Its
response was cut to three fields, to fit the disks. All 19.8 million requests were acknowledged, with no
failover, no report of a stalled disk and no expired host lease.

In the median window of 5 s, the warm p99 was 74 ms. That run had an earlier autovacuum configuration, whose
[stalls of up to 8 s](separate-machines.md#stalls-of-seconds-under-steady-load) caused 0.7% refusals,
which clients retried. With the current one, 13 minutes had no window above 250 ms after the first; no full hour was run.

## 400 separate machines

Every request to the 2 GiB example is a resume. Times are p50 / p99 in ms, from the scheduled send. The
requirements for p99 are 200 ms (`resume`) and 500 ms (client), and the goals are 20 and 100 ms.

| Load | Hosts | `resume` | Client | Slowest | Retries |
|---|---|---|---|---|---|
| 1,000/s for 600 s | 400 | 11.1 / 19.8 | 33 / 49 | 1,918 | 3 |
| 1,000/s for 640 s; 40 hosts cut off after 28 s | 360 | 11.7 / 20.9 | 33 / 49 | 327 | 0 |
| 5,000 in 1 s over 1,000 warm requests/s; worst of 3 for each figure | 400 | 16 / 29 | 48 / 74 | 92 | 0 |
| The same, with 40 hosts cut off | 360 | 18 / 28 | 59 / 85 | 108 | 0 |
| 5,000/s for 25 s; 40 hosts cut off after 3 s | 400, then 360 | 15 / 37 | 47 / 80; p99 219 in that second | 273 | 0 |
| 5,000/s for 60 s | 400 | 14 / 42 | 40 / 81 | 244 | 0 |

No request was refused, and the audit of all 2,374,000 found no violation. **The goal for `resume` is missed**
in all rows but the first. A grant takes three network round trips, which is 9 ms here. The cause of the
three retries and the slowest request is unknown.

When all hosts were killed and started together, the last had registered after 0.5 s, with the primary at 22%
of its CPU and the lease nodes at 29%. All held their images again after 51 s.

### Throughput against host count

| One-core hosts | Closed-loop clients | Resumes/s | Client p99 of the burst, ms | Limit |
|---|---|---|---|---|
| 10 | 160 | 1,520 | 3,535 | The hosts |
| 50 | 800 | 6,280 | 96 to 121 | The hosts |
| 400 | 1,600 and 4,000 | 10,300 and 13,100 | 62 to 74 | Grants |

With 400 hosts, the grant's p50 rose to 66 and 109 ms while the commit's stayed under 30. The lease nodes
were the busiest machines at 70% of their two cores, and the primary was at 55%. Larger lease nodes were not tried.

### Rollouts

`clonesafe promote` rolled the 2 GiB version out from S3, with no copy on any host. The outgoing version
had a 16 MiB model, since a 4 GiB host cannot hold two of 2 GiB, and it served cold requests throughout. One
host alone loads the image from the store in 33 s.

| Hosts | Faults | Until the last host | Store reads, in images | Requests/s | Client p99 over the run, ms | Errors |
|---|---|---|---|---|---|---|
| 11, one of them with 4 cores | None | 46 s | 1.0 | 100 | 316 | 0 |
| 50 | 5 hosts killed for 5 s, then the store for 10 s | 78 s | 1.3 | 500 | 160 | 0 |
| 400 | None | 51 s | 1.3 | 1,000 | 305 | 0 |
| 399 | 40 hosts killed for 5 s, then the store for 10 s | 58 s | 1.3 | 1,000 | 257 | 0 |

A download takes all of a one-core host's CPU, so p99 is about 400 ms while it runs.

### Method

| Role | Machines | Cores each |
|---|---|---|
| Host | 400, with 4 GiB and `--no-cgroups` | 1 |
| Database member | 3 | 8 |
| Gateway | 2 | 8 |
| Ledger, lease | 2 each | 4, 2 |
| S3 server (SeaweedFS), and a host that only built the images | 1 each | 4 |
| [Load generator](../docs/evaluating/load-generator.md) | 1 | 8 |

They were AMD EPYC virtual machines, set up as in [Deployment](../docs/operating/deployment.md), without systemd. Their
traffic went through tunnels that use their own cores, with a round trip of 3 ms. Processor speed varied
by up to a factor of 2. Each row is one run unless it says otherwise, and the smaller fleets ran earlier builds. Store reads are the bytes that the
S3 server's machine sent, except with 11 hosts, where they are the sum of the hosts' counters.

```sh
clonesafe deploy examples/tokenize --name tokenize-cold --max-invocations-per-worker 1
clonesafe deploy examples/tokenize --env MODEL_MIB=64
clonesafe bench tokenize-cold --rate 1000 --duration 600s
clonesafe bench tokenize-cold --burst 5000 --background tokenize --background-rate 1000
clonesafe bench tokenize-cold --sequential 120000 --concurrency 800
clonesafe audit
```

## 1,000 hosts on one machine

```sh
make bench BENCH_ARGUMENTS="fleet --runs 1"
```

The scenario joins 1,000 host processes to an `--ha` cluster at the same moment, deploys a 1 MiB model,
sends two bursts, kills and restarts all hosts but one, and audits. It scales with the cores.

| Measure | 8 cores, at full size (2 runs) | 32 cores that other work already saturated | 32 cores that ran nothing else (49 s of steal) |
|---|---|---|---|
| All hosts joined and registered | 18, 21 s | 73 s | 6.0 s |
| Cores that the gateways, lease nodes and database use while idle | 0.6, 0.5, 0.8 | 0.3, 0.3, 0.5 | 0.7, 0.5, 0.6 |
| Client p99 of the bursts | 14 to 19 s | 16, 7 s | 1.3, 1.2 s |
| After the restart: all registered; all ready | 47, 51 s; 55, 63 s | 34 s; 37 s | 9.9 s; 11 s |
| Cores of the same roles during the restart | 0.5, 0.3, 0.8 | 0.6, 0.3, 0.8 | 1.1, 0.5, 1.3 |
| Leases that expired during the run | 617, 185 | 219 | 0 |

In these runs every request got a right answer, and the audits were clean. The first two columns
come from earlier builds on machines without free CPU. One more run on 8 cores,
with CPU affinity on for hosts, left half of a burst unanswered after 60 s.

In the last column, no request was refused or retried, and two renewals failed. **Its bursts miss both requirements**:
the client's 500 ms, and 200 ms for `resume`, whose p99 was 364 and 351 ms. After the restart, 1,000 resumes/s for 3 s
had a p99 of 29 ms at the client and 15 ms for `resume`.

An idle `clonesafe up --ha --hosts 1000` with one image uses 1.6 to 1.9 of 32 cores: 0.6 to 0.7 for the hosts, and as
much for the database. With more than four hosts, `up` divides the spare slots and threads of four among them.

## Drift

30 minutes at 1,000 resumes/s, with builds from before the latest changes to the sandbox and the gateway's deadlines. A machine's own
speed changes over such a time, so the run ends by loading the aged cluster and a new one in turn, five times for 10 s each.
Every answer was right, and each run had five PostgreSQL checkpoints.

| | 32 cores | 8 cores | 8 cores | 8 cores, near saturation |
|---|---|---|---|---|
| Client p50 in minutes 3–6, and in the last 3, ms | 9.5, 17.5 | 23, 21 | 26, 30 | 29, 73 |
| Client p50 of the aged cluster, and of a new one, ms | Not measured | 20, 22 | 33, 36 | 76, 93 |
| Memory, early and late, MiB | 228, 319 | 202, 288 | 261, 293 | 257, 255 |
| Descriptors | 1,803, 1,794 | 865, 883 | 940, 910 | 879, 1,090 |
| Mounts | 22, 22 | 22, 22 | 22, 22 | 22, 22 |
| Refusals, of 1,800,000 | 0 | 0 | 0 | 467 |
| Slowest request near a checkpoint's end, and of all, ms | 78, 147 | 117, 893 | 121, 1,627 | 246, 485 |

- A cluster with 1.8 million requests is no slower than a new one. On 32 cores, latency was flat for 20 minutes, and then
  rose together with steal, from under 1% to 6%.
- The gateway and the host each grow by up to 40 MiB when the kernel's `khugepaged` reaches them, and fills the
  holes in their heaps' huge pages. The time of that step is arbitrary, and memory is level before and after it.

## Steal on one machine

- The bursts had at most 0.8 s of steal. Time that is lost to steal, or to other writes on the database's disk, stays in
  the queue until a burst ends: [an earlier build](saturation.md#steps) had 73 ms under 3.8 s of it.
- **Heavy steal can break the two requirements for rates.** Recent builds fell to 2,598
  resumes/s under 127 s of it, while the floor fell by only 27%, and to 8,758 commits/s under 69 s.
- **The current version's burst on one machine varies more.** In seven runs its p99 was 21 to 95 ms with little steal, and
  [0.5 to 3.9 s with much](cold-request.md#what-remains), which misses the requirement. Its idle `resume` p50 is 1.2 to 1.6 ms.
- With one spare slot instead of 128, and straight after the deploy, an earlier build's burst had a p99 of 74 ms.
- The journal has the profiles behind the missed goals, for [resumes](saturation.md#what-remains), for
  [idle latency](request-path.md) and for [commits](commit-tail.md#the-distance-to-30000s).

In an earlier build, beside 256 busy processes, 1,000 resumes/s were all acknowledged, and p99 was 12 ms right after they ended.

## The database benchmark

One run on a 32-core VM that also held the three members of `up --ha`:

| Call | p50 ms | p99 ms in each 10 s |
|---|---|---|
| Lookup and commit | 7.7 | 584, 16, 15 |
| Grant | 5.4 | 13, 11, 11 |
| Renewal | 31 | 42, 42, 42 |

No call failed and no lease expired. The first period's tail probably came from the Bloom index of a new
database, which has been changed since.

### With expiry running

```sh
cargo bench -p clonesafe-ledger -- DATABASE_URL 5000 0 60         # empty; three times
crates/ledger/benches/store_requests.sh DATABASE_URL 5000 14000   # 70 million IDs: 6 minutes, 18 GB
cargo bench -p clonesafe-ledger -- DATABASE_URL 5000 0 60         # three times
```

The script stores 14,000 seconds of random request IDs, of which 5,000 then expire each second. Only the oldest
2 million have a response. These are three 8-core VMs with 32 GiB of memory, whose disks held no more IDs. Each
ran the benchmark and the server of `clonesafe up`, without a standby. Every series with stored IDs
spans checkpoints and a vacuum of the key index.

| VM | Commits/s | p99 ms, empty | p99 ms, 70 million IDs | Worst run against worst run |
|---|---|---|---|---|
| A | 5,000 | 32, 35, 33 | 45, 44, 27 | 1.3 |
| B | 5,000 | 54, 40, 45 | 68, 53, 72 | 1.3 |
| C | 5,000 | 48, 61, 16 | 75, 120, 84 | 2.0 |
| C | 2,000, in runs of 40 s | 7.8, 9.3, 7.9 | 10, 15, 11 | 1.6 |

At 5,000 a second the CPUs were about 80% busy, which raises both columns, and their speed varied between runs.

## The cost of unique fields

| Fields | Peak commits/s, each run | Primary CPU for each commit, µs | WAL for each commit, kB |
|---|---|---|---|
| None | 29,500, 29,600, 30,800 | 204 to 213 | 5.0 to 5.7 |
| Three from the SDK | 24,700, 28,500, 29,200 | 241 to 282 | 6.4 to 7.6 |
| Those and three random ones | 7,400, 8,500, 8,800, 10,300 | 385 to 698 | 18 to 22 |
| None, with `shared_buffers` and `max_wal_size` at 24 GiB | 37,300 | 180 | 3.3 |
| All six, with those settings | 23,400 | 338 | 8.4 |

A larger `max_wal_size` lengthens crash recovery. At 10,000 commits/s, p99 was 19 and 29 ms without fields and 15 ms with
the SDK's. It has not been measured with all six, for which that rate is at the disk's limit.

The tables held an hour at 10,000 commits/s, with expiry running: 36 million requests and 216 million values. Their index of
9.2 GB exceeded the shared buffers (8 GiB) and `max_wal_size` (2 GiB), but not memory. One 32-core AMD EPYC VM, whose disk
wrote about 500 MB/s, ran the [benchmark](../contributing/benchmarks.md#the-database) and one server without a standby. A run lasted 20 s and spanned
about one to three checkpoints; those of the last two rows lasted 30 and 60 s and spanned at most one.
The figures omit two gains: the separate key range of SDK values, and 0.4 kB of WAL from compressed entries.

```sh
cargo bench -p clonesafe-ledger --bench server -- /var/tmp/database sh -c '
    benches/store_requests.sh "$DATABASE_URL" 10000 3600 6   # over 5 minutes, 37 GB
    benches/compare_unique_fields.sh max 20 none sdk all
    benches/compare_unique_fields.sh 10000 20 none sdk all'
```

## An image on another kernel

Both `tokenize` examples were built on Linux 6.18 and served on 7.3, and the reverse, on separate
virtual machines with 2 cores and the same CPU model. The interpreter that built the Python image had
been deleted from both. All 2,000 resumes answered correctly. Clocks still went through the vDSO (26
to 71 ns a read, against 230 to 880 ns for the system call), and the monotonic clock gave the image's
age to 1 µs.

## Image distribution on one machine

These are single runs of `clonesafe deploy examples/tokenize --env MODEL_MIB=N` with a development build,
on one busy 32-core machine. Each host had a network namespace, limited in both directions by `tc tbf`.
The times are the highest `load_ms`, and the store's reads are the sum of `store_bytes`.

| Hosts | Image | Link | One host alone | Rollout | Store reads, in images |
|---|---|---|---|---|---|
| 4 | 2 GiB | Unlimited | 8.6 s | 11.3 s | 0 |
| 101 | 133 MiB | 100 Mbit/s | 11.8 s | 21.4 s | 1.12 |
| The same, with 10 hosts killed, 10 paused and the gateway killed | | | | 23.2 s | 1.38 |
| 401 | 54 MiB | 25 Mbit/s | 19.1 s | 56.8 s | 1.58 |

A second deploy of the 2 GiB image with one variable changed transferred 0.4% of it, and loaded in 1.8 s.

The store's figures leave out the padding, and the deploy's own reading of the chunks that it reuses. If the
gateway that runs a deploy dies, the hosts finish loading, and `clonesafe promote` moves the traffic.

## The times of traffic commands

Wall-clock times of the commands, from one run of a development build on a shared 32-core machine,
with 3 hosts and the example at `MODEL_MIB=512`. `clonesafe bench --rate 300` ran meanwhile, and all
13,500 requests were acknowledged without a retry. Each time includes 0.6 s for gateways to follow.

| Command | Time |
|---|---|
| `canary`, `promote` or `rollback`, when hosts hold the image | 0.8 to 0.9 s |
| `rollback`, when hosts must load the image | 3.8 s |
| `revoke` | 1.3 s |
| `revoke` without traffic, with 150,000 slot rows of 1,000 hosts inserted by SQL (3 runs) | 1.5 to 2.1 s |

## The cost of TLS and signatures

Median latency in milliseconds, as the range of three runs. One Python client sent prepared requests
over kept-alive loopback connections, alternating between the columns, to a development build on a
shared 32-core machine. A dry run is the gateway's share of a request.

| Request | Bearer, HTTP | SigV4, HTTP | Bearer, TLS | SigV4, TLS |
|---|---|---|---|---|
| Dry run, 100 bytes | 0.48 to 0.62 | 0.41 to 0.48 | 0.63 to 0.88 | 0.47 to 0.64 |
| Invocation, 100 bytes | 7.9 to 8.8 | 7.7 to 8.6 | 7.9 to 9.1 | 7.8 to 8.6 |
| Dry run, 6 MB | 11 to 15 | 17 to 22 | 16 to 26 | 23 to 33 |

For small payloads the differences are within the noise. For large ones, SigV4 needs one SHA-256 pass,
which takes 4.1 ms for 6 MB on this processor.

## Python resumes

These figures come from `clonesafe bench NAME --sequential 200 --pause 20ms` on functions deployed with
`--max-invocations-per-worker 1`, with CPython 3.11. They are the worst of two or three runs of a
debug build on a 32-core x86-64 machine with a load average of about 70. Page faults and private
memory (`Anonymous` in `smaps_rollup`) are those of one worker after its first request.

| Function | Resume p50 | Resume p99 | Page faults | Private memory |
|---|---|---|---|---|
| The Python template | 5.6 ms | 8.9 ms | 433 | 1.4 MiB |
| `examples/tokenize-python`, 2 GiB model | 7.7 ms | 18.9 ms | 1,554 | 3.8 MiB |
| Unmodified `awslambdaric` with botocore | 7.3 ms | 9.8 ms | 1,441 | 4.9 MiB |
| Unmodified `lambda_runtime`, 9 threads | 4.4 ms | 7.0 ms | 115 | 0.6 MiB |

A whole cold request of the example took 20 ms at the median, with 6.7 ms in the handler and 3.0 ms in
the commit.

## Overload

| Load | Steal, s | Goodput, of the closed-loop peak (aim: 90%) | 429 p50, p99, ms | Peak memory, MiB | p99 at 1,000/s right afterwards, ms |
|---|---|---|---|---|---|
| 20,000 resumes in 1 s | 14 | 88%, **missed** | 98, 143 | 929 | 33 |
| | 5 | 104% | 90, 150 | 959 | 12 |
| | 1 | 97% | 176, 258 | 907 | 18 |
| Twice the peak rate for 60 s | 17 | 96% | 31, 162 | 874 | 12 |
| | 31 | 98% | 28, 130 | 767 | 11 |
| | 11 | 91% | 46, 289 | 908 | 12 |

The first load and its peak rate each last about 3 s, so steal during either moves their ratio.

## The SQL endpoint against PgBouncer

| One payment with an insert | Warm p50 | Cold p50 | p99 at 2,000/s | p99 in a burst of 5,000 resumes | Peak warm requests/s |
|---|---|---|---|---|---|
| Through the endpoint | 6.5–7.2 ms | 9.2–11 ms | 25, 16, 54 ms | 0.48, 0.43, 11 s | 9,962, 12,240, 876 |
| The same, without batching | 5.7–7.2 ms | 9.5–11 ms | 94, 90, 194 ms | 0.91, 1.1, 1.1 s | 5,098, 4,748, 4,406 |
| Through PgBouncer | 5.6–9.5 ms | 11–15 ms | 106, 107, 310 ms | 0.77, 0.79, 2.0 s | 8,339, 8,374, 5,495 |

The third run of the first and the last row lost 359 s to [steal](../docs/evaluating/performance.md); no other lost more than 21 s.
Three more runs through the endpoint peaked at 9,165 to 11,066 requests/s.
These are client latencies over three runs of `make bench BENCH_ARGUMENTS="sql-unnamed sql-pgbouncer"`, with
Debian's `pgbouncer` installed. Add `sql-staged` to compare staged entries. One 32-core AMD EPYC virtual machine ran the load
generator and `clonesafe up --ha`, with a 64 MiB model. Both pools had up to 120 backends. The steady load lasted
3 s and includes opening them. The peak is that of 256 closed-loop clients.
