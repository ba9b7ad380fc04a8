# Journal

Each file in `bugs/` says who found a bug, how it showed, its cause, the fix or what was tried, its test and its cost. Those in `decisions/`
and `runs/` describe the system as it was then.

## Decisions since release 0.2.0

[Ending the losses](decisions/ending-the-losses.md) has the outcome of each known loss, and links to its decision. The others:

| Area | Decisions |
|---|---|
| Resumes | [Retained address space](decisions/retained-address-space.md), [Reserved ranges](decisions/reserved-ranges.md), [Lookup beside the resume](decisions/lookup-beside-resume.md) |
| Requests and commits | [Key epochs](decisions/key-epochs.md), [Response erasure](decisions/response-erasure.md), [Ledger archive](decisions/ledger-archive.md), [Read confirmation](decisions/read-confirmation.md), [Backlog or overload](decisions/backlog-or-overload.md), [Callers](decisions/callers.md), [Long handlers](decisions/long-handlers.md) |
| Database | [Removing Patroni](decisions/removing-patroni.md), [Votes from WAL files](decisions/votes-from-wal-files.md), [Fast failover](decisions/fast-failover.md), [Rejoining](decisions/rejoining.md), [Idle nodes](decisions/idle-nodes.md), [Burst bottlenecks](decisions/burst-bottlenecks.md), [Routine files](decisions/routine-files.md) |
| Operations | [Finding and stopping a bad version](decisions/canary-rollback.md) |
| Scale | [Cells](decisions/cells.md), [Zones](decisions/zones.md), [Member replacement](decisions/member-replacement.md), [Confirming unguarded data](decisions/confirming-unguarded-data.md) |
| Interfaces | [Messages](decisions/messages.md), [Ledger feed](decisions/ledger-feed.md), [HTTP routes](decisions/http-routes.md), [SQL commit path](decisions/sql-commit-path.md), [Test workers](decisions/test-workers.md) |
| Compatibility | [Lambda's environment](decisions/lambda-environment.md), [Root filesystem](decisions/ordinary-root-filesystem.md), [Python dependencies](decisions/python-dependencies.md), [Dumps](decisions/dump-as-migration.md), [S3 client](decisions/s3-client.md) |
| Runtimes | [Java](decisions/java-runtime.md), [Node](decisions/node-runtime.md), [Go](decisions/go-runtime.md) |

## Bugs

The [known issues](../docs/known-issues.md) say what remains of each bug that is not fully fixed, and
[one file](runs/cost-of-the-fixes.md) has what the fixes cost together.

| Number | Bug | State |
|---|---|---|
| 1 | [A diverged standby acknowledged WAL that it lacked](bugs/01-diverged-standby.md) | Fixed |
| 2 | [A member from before a restore erased every later commit](bugs/02-member-from-before-a-restore.md) | Fixed |
| 3 | [A gateway believes a deposed primary](bugs/03-deposed-primary-at-the-gateway.md) | Fixed |
| 3 | [A deposed primary's "not committed" was believed](bugs/03-deposed-primary-lookups.md) | Fixed |
| 4 | [A node that missed a restore overwrites the key ring](bugs/04-key-ring-overwritten.md) | [Replaced by a rule](decisions/fencing-the-first-release.md) |
| 5 | [A failed request's statements committed with the next request](bugs/05-statements-of-a-failed-request.md) | [Replaced by a rule](decisions/worker-reuse.md) |
| 6 | [An acknowledged `INSERT ... RETURNING` was rolled back](bugs/06-insert-without-its-sync.md) | Fixed |
| 7 | [Locks did not exclude the connections of one invocation](bugs/07-locks-between-connections.md) | Fixed, partly by refusals |
| 8 | [A hedge or a retry competed with its own request's locks](bugs/08-locks-of-the-own-request.md) | Fixed |
| 9 | [Deferred triggers ran without their block's settings](bugs/09-deferred-triggers.md) | Fixed |
| 10 | [A repeated value of `unique_fields` was acknowledged](bugs/10-unique-values.md) | [Replaced by a rule](decisions/fencing-the-first-release.md) |
| 11 | [What was distinct after `fork` repeated after a resume](bugs/11-resume-less-distinct-than-fork.md) | Fixed, except one lock pattern |
| 12 | [Hooks were silently skipped](bugs/12-skipped-hooks.md) | Fixed |
| 13 | [Generators that a loader thread created were never reseeded](bugs/13-generators-after-the-scan.md) | Fixed |
| 14 | [`dlopen` returned another library, and SQLite in `/tmp` was read-only](bugs/14-stale-file-numbers.md) | Fixed |
| 15 | [Zeroed allocations held an earlier request's data](bugs/15-dirty-zeroed-allocations.md) | [Replaced by a rule](decisions/ending-the-losses.md) |
| 16 | [The SDKs changed committed data](bugs/16-sdks-changed-data.md) | Fixed |
| 17 | [AWS clients without an invocation ID paid twice](bugs/17-signed-request-without-id.md) | Fixed |
| 18 | [A second payment got the first one's response](bugs/18-repeated-invocation-id.md) | [Replaced by a rule](decisions/invocation-ids.md) |
| 19 | [Answers that invited a second payment](bugs/19-answers-that-invite-a-second-payment.md) | Fixed |
| 20 | [Client commands take a proxy's answer for the gateway's](bugs/20-client-believes-a-proxy.md) | Fixed |
| 21 | [A revoked credential finishes the requests that it had begun](bugs/21-revoked-credential-finishes-request.md) | Fixed |
| 22 | [A node aborts or hangs when its log cannot be written](bugs/22-unwritable-log.md) | Fixed |
| 23 | [A member with a truncated table file overwrote the good copies](bugs/23-truncated-table-file.md) | [Replaced by a rule](decisions/page-guard.md) |
| 24 | [A missing or misplaced database was replaced by an empty one](bugs/24-missing-database.md) | Fixed |
| 25 | [Nonces and worker IDs repeated after a restore](bugs/25-generations-after-a-restore.md) | Fixed |
| 26 | [Published images are deleted](bugs/26-published-images-deleted.md) | [Replaced by a rule](decisions/restore-command.md) |
| 27 | [Lost versions committed, and numbers were used again after a restore](bugs/27-numbers-after-a-restore.md) | [Replaced by a rule](decisions/restore-command.md) |
| 28 | [Faults of other PostgreSQL versions](bugs/28-postgresql-versions.md) | Fixed |
| 29 | [Lost commits were undetected after the nodes restarted](bugs/29-markers-in-memory.md) | [Replaced by a rule](decisions/marker-sync.md) |
| 30 | [One attempt committed twice](bugs/30-attempt-outlives-retention.md) | Fixed |
| 31 | [Duplicates were told the wrong origin](bugs/31-duplicate-marked-as-original.md) | Fixed |
| 32 | [Commits and clocks](bugs/32-commit-after-deadline.md) | Fixed |
| 33 | [Functions with secrets give function errors after a database outage](bugs/33-stale-secrets.md) | Fixed |
| 34 | [The wrong version runs](bugs/34-wrong-version-runs.md) | [Replaced by a rule](decisions/fencing-the-first-release.md) |
| 35 | [The audit missed repeats](bugs/35-audit-misses-repeats.md) | Fixed |
| 36 | [Settings were lost, misreported or passed on](bugs/36-settings.md) | [Replaced by a rule](decisions/sql-single-session.md) |
| 37 | [Migrations ran twice or out of order, and prepared statements were misread](bugs/37-migrations-and-prepared-statements.md) | [Replaced by a rule](decisions/migration-data-loss.md) |
| 38 | [`ON COMMIT` was ignored, and a row limit ran the whole statement](bugs/38-commit-actions-and-portals.md) | [Replaced by a rule](decisions/sql-single-session.md) |
| 39 | [Outbound connections ended in the wrong way](bugs/39-outbound-endings.md) | Fixed |
| 40 | [The clone check missed repeats, and refused ObjectIds](bugs/40-clone-check-errors.md) | Fixed |
| 41 | [Random output repeated where no probe reached](bugs/41-unreached-generators.md) | [Replaced by a rule](decisions/ending-the-losses.md) |
| 42 | [A restore changed directory listings, local connections and resource limits](bugs/42-restored-descriptors.md) | Fixed |
| 42 | [A redeploy ran an old source archive, and `TZ` was ignored](bugs/42-stale-archives-and-time-zones.md) | Fixed |
| 43 | [An image could run wrongly on another CPU or kernel](bugs/43-other-cpu-or-kernel.md) | Fixed |
| 44 | [A wildcard in `include` bundled secrets](bugs/44-wildcards-bundled-secrets.md) | Fixed |
| 45 | [Secrets and card data reached logs](bugs/45-secrets-in-logs.md) | Fixed |
| 46 | [Unverified uploads block a rollback, and streams and keys outlive their end](bugs/46-unverified-uploads-and-old-keys.md) | Fixed |
| 47 | [Nodes reached PostgreSQL in plain text by default](bugs/47-database-tls.md) | Fixed |
| 48 | [A pasted secret is truncated, and a root key rotation skips a node](bugs/48-prompt-and-root-rotation.md) | Fixed |
| 49 | [Commits stopped until an operator acted](bugs/49-database-outages.md) | Fixed |
| 50 | [Behind one address, nodes stayed on the former primary](bugs/50-single-address.md) | Fixed |
| 51 | [A member was never rebuilt](bugs/51-member-never-rebuilds.md) | Fixed, unless the only copy of some WAL is damaged |
| 52 | [A second fault during a rewind stops commits](bugs/52-second-fault.md) | Partly fixed |
| 53 | [A function stayed down on hosts with memory for one image](bugs/53-displaced-current-version.md) | Fixed |
| 54 | [A restore locked out hosts, and a trial restore removed the live ones](bugs/54-hosts-after-a-restore.md) | Fixed, unless every node loses its state |
| 55 | [Attempts were answered after more than 8 s](bugs/55-late-answers.md) | Partly fixed |
| 56 | [One function's large responses starved the others](bugs/56-large-commits.md) | Fixed |
| 56 | [Unknown qualifiers and cancelled audits starved other calls](bugs/56-qualifiers-and-audits.md) | Fixed |
| 56 | [A function's catalog lock just after a failover](bugs/56-sql-locks-of-the-runner.md) | Partly fixed |
| 57 | [A host ignored a cgroup v1 limit, and gateways missed its new address](bugs/57-host-limits-and-addresses.md) | Fixed |
| 57 | [A stopped launcher, a paused host and an old kill each harmed others](bugs/57-stalled-slots.md) | Fixed |
| 58 | [Processes wait without a bound](bugs/58-unbounded-waits.md) | Fixed |
| 59 | [An added column makes running gateways answer 503](bugs/59-added-column.md) | Fixed |
| 60 | [Three failures of SQL functions](bugs/60-sql-failures.md) | Fixed, except on a paused ledger node |
| 61 | [A default SQLAlchemy pool failed every worker's first payment](bugs/61-default-sql-pools.md) | Fixed |
| 61 | [`deploy` accepted a function that could not serve](bugs/61-unservable-versions.md) | Fixed |
| 62 | [Ordinary library state broke in a restore](bugs/62-state-broken-by-restore.md) | Partly fixed |
| 63 | [AWS's runtimes failed in ordinary use](bugs/63-aws-runtimes.md) | Fixed |
| 64 | [`deploy` fails through nginx and on a slow link](bugs/64-deploy-through-proxies-and-slow-links.md) | Fixed |
| 64 | [A 503 lacked `Clonesafe-Request-Id`](bugs/64-missing-request-id-header.md) | Fixed |
| 65 | [One damaged chunk delayed `up` by a minute](bugs/65-damaged-chunk-delays-up.md) | Fixed |
| 65 | [Without cgroups, a worker can exceed its memory limit](bugs/65-polled-limits.md) | Partly fixed |
| 65 | [A process outlived its database agent](bugs/65-process-outlived-its-agent.md) | Not reproduced |
| 66 | [Leads and smaller observations for the database](bugs/66-database-leads.md) | Fixed or explained |
| 66 | [Smaller faults of the ledger, leases and restores](bugs/66-ledger-leads.md) | Fixed or explained |
| 66 | [Smaller faults of the gateway and the client](bugs/66-gateway-and-client-leads.md) | Fixed or explained, except one observation |
| 67 | [The documents contradicted each other](bugs/67-contradictions.md) | Fixed |
| 68 | [The test of pauses inside transactions depended on chance](bugs/68-pause-outside-a-transaction.md) | Fixed |
| 70 | [Tests that could pass without checking anything](bugs/70-tests-that-checked-nothing.md) | Fixed |
| 71 | [Tests that are serialized around a user's quotas](bugs/71-tests-that-share-a-user.md) | No bug |
| New | [A trial restore joined the live cluster](bugs/trial-restore-joins-live-cluster.md) | [Replaced by a rule](decisions/restore-command.md) |
| New | [A trial restore or a failover spoiled the WAL archive](bugs/archive-after-a-trial-or-failover.md) | Partly fixed |
| New | [At-fork handlers failed silently, or left threads waiting](bugs/at-fork-handler-failures.md) | Partly fixed |
| New | [A session default disabled triggers, and `hostaddr` was ignored](bugs/ignored-connection-settings.md) | Fixed |
| New | [Large JSON payloads overloaded the gateway before any limit applied](bugs/large-payload-digests.md) | Fixed |
| New | [A permitted lock suspended a function, and terminated other applications](bugs/permitted-lock-suspends-function.md) | Fixed |
| New | [A leftover temporary file blocked every copy of a member](bugs/temporary-file-blocks-copies.md) | Fixed |
| New | [Damaged WAL on one member lost commits or blocked elections](bugs/damaged-wal.md) | Fixed, except that a gap in the longest WAL needs the operator |
| New | [A missing WAL segment hid a truncated table](bugs/wal-gap-hides-damage.md) | Fixed |
| New | [One busy CPU stalled a gateway](bugs/bound-gateway-threads.md) | Fixed |
| New | [An upgrade accepted a truncated table](bugs/upgrade-accepts-truncated-table.md) | Fixed, unless 0.2.0 left no usable record |
| New | [A restarted member of a large database copied the primary forever](bugs/page-check-outlasts-wal.md) | [Replaced by a rule](decisions/page-guard.md) |
| New | [An intact member whose server refused the agent never returned](bugs/standby-refuses-connections.md) | [Replaced by a rule](decisions/votes-from-wal-files.md) |
| New | [A committed request got 404 after `delete`](bugs/replay-after-delete.md) | Fixed |
| New | [A function's SQL on a standby, on a deposed primary, or without triggers](bugs/sql-on-the-wrong-server-state.md) | Fixed |
| New | [A worker served on after its committed blocks were rolled back](bugs/worker-continues-after-rollback.md) | [Replaced by a rule](decisions/worker-reuse.md) |
| New | [The agent's sync hid a write error from PostgreSQL](bugs/consumed-write-error.md) | Fixed |
| New | [A recovery ended before its archive, or was refused at its end](bugs/recovery-ends-before-its-archive.md) | [Replaced by a rule](decisions/restore-command.md) |
| New | [A damaged base backup was restored without an error](bugs/damaged-base-backup.md) | Fixed |
| New | [A function's sequences repeat their values after a restore](bugs/sequences-after-a-restore.md) | [Replaced by a rule](decisions/restore-command.md) |
| New | [A routine's session lock was granted, and then released unnoticed](bugs/session-lock-in-a-routine.md) | Fixed by a refusal |
| New | [The Python SDK missed gevent's greenlets and uvloop's tasks](bugs/gevent-and-uvloop.md) | [Replaced by a rule](decisions/worker-reuse.md) |
| New | [An unfinished job of a thread pool wrote in the next request](bugs/jobs-of-thread-pools.md) | [Replaced by a rule](decisions/worker-reuse.md) |
| New | [A forked child answered in its parent's place](bugs/forked-child-answers.md) | Fixed |
| New | [A failover waited forever for Patroni](bugs/failover-waits-for-patroni.md) | Fixed |
| New | [Leads from reading the restore and connection code](bugs/leads-after-restores-and-rotations.md) | Fixed or explained |
| New | [pyzmq and dask failed during initialization](bugs/libraries-that-abort-in-the-sandbox.md) | Fixed for pyzmq; open for psutil |
| New | [joblib's processes exit if psutil is installed](bugs/joblib-with-psutil.md) | Open |
| New | [A test lifted a suspension before its cause had ended](bugs/suspension-test-race.md) | Fixed in the test |
| New | [An idle worker's end dropped its one-way messages](bugs/messages-of-idle-workers.md) | [Replaced by a rule](decisions/outbound-delivery.md) |
| New | [The limit on savepoints lost an acknowledged batch](bugs/savepoint-limit.md) | Fixed by a refusal |
| New | [A trigger that a deferred trigger queued ran early](bugs/nested-deferred-triggers.md) | [Replaced by a rule](decisions/sql-single-session.md) |
| New | [A replaced host survived its revocation after a restore](bugs/replaced-host-survives-revocation.md) | Fixed |
| New | [An interrupted archive recovery skipped its checks](bugs/interrupted-archive-recovery.md) | Fixed by a refusal |
| New | [The archive recovery of a stopped copy skipped its checks](bugs/archive-recovery-of-a-copy.md) | [Replaced by a rule](decisions/restore-command.md) |
| New | [A host that joined after the backup cannot always be drained or registered](bugs/rejoined-hosts-after-a-restore.md) | [Replaced by a rule](decisions/restore-command.md) |
| New | [A partial first segment of a timeline hid acknowledged commits](bugs/partial-first-segment.md) | Fixed |
| New | [One corrupt WAL record reached all three disks](bugs/restreamed-corruption.md) | Fixed |
| New | [A term was used twice](bugs/reused-term.md) | Fixed |
| New | [A framework's status 500 committed half a payment](bugs/status-500-commits.md) | Fixed |
| New | [The SDK's runtime encoded results differently from `awslambdaric`](bugs/response-encoding.md) | Fixed |
| New | [Powertools replayed an execution that never committed](bugs/powertools-idempotency.md) | Fixed by a refusal |
| New | [Machine learning libraries drew one value in all workers](bugs/machine-learning-generators.md) | Fixed, with boundaries |
| New | [Correct functions were refused by chance](bugs/deploys-refused-by-chance.md) | Fixed |

## Bugs without a file of their own

| Number | Bug | State |
|---|---|---|
| 65 | Unanswered requests with CPU affinity and many hosts; `up --hosts 1000` on a noisy machine; a silent `audit` | Not reproduced, but [two causes are fixed](runs/fleet.md), and `audit` shows that it runs. 1,000 hosts were not run again. |
| 69 | A node that `up` did not restart in one test run | The cause is unknown. [Three possible causes](bugs/22-unwritable-log.md) are fixed. |
| 71 | Tests that were eased after a failure | [Restored, or confirmed as strict](bugs/70-tests-that-checked-nothing.md#tests-that-had-been-eased) |
