# Where the time goes

The main job is a burst of 5,000 resumes of the 2 GiB example in one second, each on a new TLS connection, over 1,000 warm requests a second and with 5% duplicates.
Commit cb309431 ran it three times on 20 virtual machines with 8 AMD EPYC cores each: 3 database members, 2 gateways, 2 with a lease and a ledger node, 12 hosts with `--no-cgroups`, and a client.
That is the full load, but not a fleet of 400 or 1,000 hosts. Traffic went through tunnels that use the machines' cores, with a round trip of 2.0 ms. Processor speeds can differ by a factor of 2.
No request was refused or retried, and the audit of 192,705 requests found no violation.

| | Three runs | Limit, or cause |
|---|---|---|
| **Duration** of the burst, s | 1.048, 1.046, 1.047 | 1.015: the schedule's second and one request |
| One request, p50, ms | 53, 43, 48 | 15: six round trips (TCP, TLS, gateway, host, primary, standby), 1.4 ms of computing and one flush of about 1 ms |
| One request, **p99**, ms | 94, 83, 85 | 5.7 times that limit |
| The slowest request, ms | 118, 107, 102 | |
| **Phases**, p50 / p99 in ms: queue | 0.0 / 0.3, 0.0 / 0.2, 0.0 / 0.2 | |
| Restore | 0.3 / 5.5, 0.3 / 3.5, 0.3 / 3.6 | |
| Lease, beside the restore | 2.0 / 13.5, 1.8 / 7.2, 2.2 / 7.4 | |
| Hooks | 0.3 / 4.1, 0.3 / 3.1, 0.3 / 2.6 | |
| Handler | 0.5 / 7.3, 0.4 / 4.8, 0.5 / 4.5 | |
| Commit | 23 / 48, 20 / 46, 21 / 39 | 10.6 on the idle cluster |
| The rest of the gateway's time (difference of medians) | 16, 12, 15 | The lookup of the request ID and the call to the host, which were not timed apart |
| Outside the gateway (difference of medians) | 11, 8, 8 | Two handshakes and the request's round trip |
| **Machines** in that second: primary | CPU 40 to 43%, disk busy 26%, sends 335 to 403 Mbit/s | Idle 51 to 54%, I/O wait 5% |
| Standbys | CPU 15 to 19%, disk busy 23 to 31%, send under 5 Mbit/s | One had 15 to 43% steal |
| Gateways | CPU 34 to 43%, no disk, send about 100 Mbit/s each | Idle 51 to 62%, steal 4 to 9% |
| Lease and ledger | CPU 15 to 37%, disk busy 8 to 13%, send 38 to 65 Mbit/s each | Idle 57 to 84% |
| Hosts | CPU 20% (15 to 29%), no disk, send 11 Mbit/s each | Idle 77%; the worst had 13 to 37% steal |
| Client | CPU 60%, sends 120 Mbit/s | |
| **Waits** of the committing backends, in a fourth burst | Replication 62%, WAL write or sync 16%, other 3%; computing 19% | 646 samples of `pg_stat_activity`; that burst's p99 was 139 ms |
| **The slowest tenth** against all, mean ms | 72 against 47, 66 against 40, 65 against 43 | 200 further requests in each burst, with their own `Server-Timing` |
| Its excess in the commit; in the gateway's rest; in resume and handler | 11, 11, 2; 7, 9, 17; 6, 3, 1 | They were spread over the second, and none was retried |

The machines mostly wait, and a request mostly waits for the database: its lookup and its commit each need a standby's confirmation. The slowest requests wait longer in those two steps.
What stands in the way of twice the limit is therefore the number of serial steps, since even an idle request on an open connection takes 21 ms.

## Beyond the job

- 1,500 closed-loop clients got 19,100 resumes a second for 3 s, with a p99 of 118 ms. The primary was then at 59% of its CPU and sent 1.1 Gbit/s of WAL and results, and the hosts were at 46%.
- **A slow primary is the hard case.** The first primary's machine had 28 to 57% steal. With it, three bursts had a p99 of 293, 996 and 372 ms, and the closed loop reached 8,200 a second.
  It stayed the primary although both standbys had almost none. The table's runs follow a manual switchover.

## Method

```sh
clonesafe bench cold --burst 5000 --background warm --background-rate 1000 --duplicates 5 --new-connections --json
clonesafe bench cold --sequential 200 --pause 10ms --json
clonesafe bench cold --sequential 60000 --concurrency 1500 --json
```

Each machine read `/proc/stat`, `/proc/net/dev` and `/proc/diskstats` every 50 ms. Requests arrive throughout the second, so every machine works until its end, and the shares cover all of it.
