# Runs of the history checker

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
**The same seeds [violated the 8 s limit](../decisions/history-checker.md#one-machine-still-responses-after-8-s) 818 times at a81f529, mostly
under 13 to 31% of steal, and the gateway's later changes have not been run under such steal.**

The journal has the [faults and the analysis](../decisions/history-checker.md#the-runs-at-b037cdc), and the earlier runs.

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

An [earlier run](../decisions/history-checker.md#the-first-long-run) at a higher load average had three
reports from rules that depend on time.
