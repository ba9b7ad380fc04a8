# Faults on separate machines

The members still ran Patroni and etcd in these runs.

Each node ran on a separate virtual machine (AMD EPYC, about 2 ms of round trip through tunnels that use
the machine's own cores). The machines were shared, and their speed varied by a factor of two. Clients
were the history recorder, `clonesafe-history`, and its checker read each record.

## Random faults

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
WAL since its last checkpoint: in 11 to 18 s, and once in 39 s, with 1.5 GB of WAL on 2 cores.

## SQL load and key rotations

A [run at commit ca9daed](../decisions/history-checker.md#the-runs-at-ca9daed) had members, gateways and six hosts with 8 cores, and lease and ledger
nodes with 4. Its first 54 faults were drawn from seeds, and overlapped: 19 SIGKILLs, 13 pauses of 30 s, 9 partitions (2 of them
one-way), 5 periods of 25% packet loss and 8 power losses. Five keys rotated four times each. The other seven faults were:

| Fault | Commits stall for |
|---|---|
| SIGKILL of the primary's member | 2.5 s |
| The new primary is paused for 30 s, while the former one is still being rewound | 30.5 s; see [Limits](../../docs/operating/high-availability.md#limits) |
| The primary loses power | 2.6 s |
| All members lose power, and start again after 1.5 s | 7.6 s |
| All packets from the primary are lost | 2.5 s |
| The primary is paused for 30 s | 2.4 s |
| The primary's machine is destroyed | 2.6 s |

Only the stall of 30.5 s expired host leases. Among the drawn faults, those that affected two members at once stopped commits for 11 to 32 s.

## Losing a node at full load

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

## Losing the primary or the lease service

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

## An hour without faults

With 4-core members, the 2 GiB `tokenize` example got 500 resumes and 5,000 warm requests a second. Its
response was cut to three fields, to fit the disks. All 19.8 million requests were acknowledged, with no
failover, no report of a stalled disk and no expired host lease.

In the median window of 5 s, the warm p99 was 74 ms. That run had an earlier autovacuum configuration, whose
[stalls of up to 8 s](separate-machines.md#stalls-of-seconds-under-steady-load) caused 0.7% refusals,
which clients retried. With the current one, 13 minutes had no window above 250 ms after the first; no full hour was run.
