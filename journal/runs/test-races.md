# Races in tests

## Problem

CI failed in one of 631 tests, which had passed every earlier run. Repeating the suite finds such a test
slowly: a run takes about 5 minutes, and each race loses once in hundreds of runs.

## Methods

| Method | Result |
|---|---|
| Force the suspected order | The failed test then failed in the same way. A host prefers the worker that became idle last, so a continued worker got no request if it became idle while the other one was busy. |
| Read the system and integration tests for what they assume | Found the first four rows of the next table. |
| Run the suite with a hedge delay of 1 ms, and no wait for a worker's readiness or for a dispatch before a replay | 8 tests failed. In 3, one hedge or one late worker was enough: the tutorial's last two log lines, a table read without `ORDER BY`, and the test of user quotas. The other 5 need every request to be hedged, or test those delays. |
| Repeat the suite at a load average of about 100 | One failure, which was the product's: [a timeout after a clock jump](../decisions/sql-endpoint.md#a-timeout-after-a-clock-jump). |
| Run 181 of the tests on two busy CPUs | No failure. |

## Assumptions

| Assumption | Why it is wrong | Change |
|---|---|---|
| A process has stopped when `kill` returns | Its other threads run on until the signalled one is scheduled. | The harness waits for every thread. |
| A request runs once, on the worker of the previous one | A hedge starts after 100 ms. A host waits 50 ms for a worker to become ready. | `hedge = false`, or the fault `extend_ready_grace_period` |
| PostgreSQL restarts within a call's 8 s | Crash recovery synchronizes every file. Beside the suite, 25 starts took 224 to 1,044 ms after a crash, and 120 to 238 ms after a shutdown. | A server that only has to be absent is shut down. One that has to crash has its data in memory, and recovers with `fsync` while the services try to connect. |
| A credential lasts for the whole test | Its key lasts 15 s. | Long tests refresh the key. |

A longer call timeout in tests was rejected, because it would also hide a slow reconnection. So was a paused
Tokio clock: leases and credentials expire by the database's clock.

## Cold responses are not workers

`aws_runtimes` expected 10 to 19 cold responses from 20 requests, and failed once without printing the count. A hedge was
inferred as the cause, and commit fb581f7 made the test count generations instead. A reviewer who had not written it then forced
each cause, with the Python function and two requests for each worker:

| Forced | Workers | Cold responses |
|---|---|---|
| Nothing | 10 | 10 |
| One slow handler, whose hedge runs and loses | 11 | 10 |
| One slow handler, whose hedge is cancelled during its worker's restore hook | 10 | **9** |
| Two slow handlers, with `hedge = false` | 10 | 10 |
| Workers that become ready 56 to 70 ms after each response, four runs | 10 | 10 |

So a hedge does fail the old test, but only a cancelled one: its worker then serves two warm requests. The system was right.
The code also lets a worker that becomes ready late take a new worker's request, but the last row never hit that window.

The replacement was weaker. It would pass with no cold response at all, because it only forbade a cold response after a worker's first.
The test now excludes both causes, with `hedge = false` and `extend_ready_grace_period`, and requires a response to be cold exactly
if it is its worker's first. That implies the assertions of both earlier versions.

## Closed clients are sockets

`socket_memory` failed on its first run. The message was lost, and the connection counts were reduced before the first commit,
so the original ones are unknown. A worker then had to survive only 1,100 connections under the limit of 2,304 sockets, and 8
under the limit of 32 that applies in a shortage.

The function leaves connections unaccepted and closes their clients. A closed client stays a socket until the delayed
acknowledgement of its FIN. The kernel's count, sampled every 2 ms, with the runtime's 3 sockets and a listener for each 100 connections:

| Connections | Steady count | Peak | Workers killed in a simulated shortage, of 50 |
|---|---|---|---|
| 8 | 12 | 20 | 0 |
| 14 | | | 0 |
| 16 | 20 | **36** | 2 |
| 20 | 24 | **44** | 2 |
| 28 | | | 4 |
| 1,100 | 1,115 | 1,190 | |
| 2,200 | 2,226 | 2,260 | |
| 2,270 | 2,297 | **2,312** | |

The peak lasts a few milliseconds, and a poll every 50 ms sometimes meets it. This is the only failure that could be
reproduced, and so the probable cause. The first attempt saw no kill in 250 workers: an idle host starts polling when its only worker
starts, so the peak always fell before the first poll. A random delay of up to 50 ms gave the last column. A wrong guess was that a
kill between two requests is not logged: all of 150 holders of 100 connections were.

The system is not at fault. A closed socket can hold a full buffer, and the manual says that it counts. The test keeps its
surviving workers, and adds one that resets its clients and so has no peak. That one must survive with exactly 2,304 or 32 sockets,
and a worker must be killed with one more, where the test had used 2,400 and 100 connections.

## An orphaned page needs unflushed WAL

`primary_with_orphaned_pages_skips_their_numbers_and_copies_its_successor` failed once in the whole suite: the primary skipped no file numbers. The test had
stopped only the WAL writer, so another backend's commit could flush the index build, which then left no orphan. That cause is inferred. The test now stops every other
process of the member. Its assertions are unchanged, and it passed 20 concurrent runs.

## Expiry needs two passes

The negative control `expire_by_wall_clock` passed once in the whole suite, although its fault should have expired a request ID. A key expires in a pass after the one that closes its epoch.
The test waited for two ticks, which include one pass at most, and none if the second ledger node adds them while the first one's pass waits for the disk. That cause is inferred from the code.
The test now waits three times for two ticks and for the lock that a pass holds. Its assertions are unchanged, and they see more passes.

## An election's limit includes the servers' start

`members_restart_with_fewer_worker_processes` failed once in the whole suite, while several builds and clusters saturated the same disk. Its members' logs show that PostgreSQL needed 8.4 s to sync
each data directory at the start, which the 12 s of `assert_election` include. The election had begun 1 s after that.
The 12 s now exclude the time in which a server's log shows that sync, and nothing else. With a delay of 12 ms on average in each `fsync`, a restart of all members failed the old assertion and passed the new one.

## A visibility map needs the end of older transactions

`old_visibility_map_is_removed_from_a_stopped_and_from_a_running_member` failed once in its setup, because a standby had no `_vm` file for the table. Vacuum sets no bit while a transaction that precedes
the table's row is open, as one of the test's writer can be. The primary then has an empty map, but only the WAL record of a bit creates a standby's. The setup now repeats the vacuum until the page is
all-visible. The faults and assertions are unchanged, and the test passed 10 runs at a load average of about 280.

## A terminated backend's PID can be reused

`pg_terminate_backend` with a timeout polls the PID every 100 ms, and fails if another user's process has it by then. That [failed a system test](../bugs/160-one-stall-refuses-a-deploy.md) on a machine
with 32,768 PIDs. `isolate_standby` and two other tests had the same call. They now wait until the backend's row is gone.

## A shutdown need not be clean

An agent abandons a clean shutdown after 5 s. All 21 tests that call `stop_members` ran with the checkpointer stopped, which forces that. Two assumed a clean shutdown:

| Test | After an abandoned shutdown | Change |
|---|---|---|
| `standby_whose_data_fails_each_session_is_rebuilt` | Replay starts before the `REINDEX` and repairs the reverted file, so the standby rightly keeps its data. | It waits for the restartpoint first. |
| `stopped_cluster_is_upgraded_and_rebuilds_only_its_damaged_standby` | The primary needs the segment that the test removes, so two members are damaged. The other one won the election unconfirmed, which is a known issue. | It pauses the primary's agent, and waits for the server's own shutdown. |

Their faults and assertions are unchanged.

## A stopped replay starts the agent's timer

`timeline_that_forks_before_the_voted_end_is_removed` failed once at a load average of about 280. It stops a standby's startup process, and the agent rightly restarts a server that replays nothing for 10 s.
The setup took 9 s, so the role `Elected` lasted 1 s and the test missed it. The agent is now paused until the election can begin. The faults and assertions are unchanged, and the negative control still loses rows.
