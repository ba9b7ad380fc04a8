# Journal

Each file in `bugs/` says who found a bug, how it showed, its cause, the fix or what was tried, its test and its cost. Those in `decisions/`
and `runs/` describe the system as it was then.

## Decisions since release 0.2.0

[Ending the losses](decisions/ending-the-losses.md) has the outcome of each known loss, and links to its decision. The others:

| Area | Decisions |
|---|---|
| Resumes | [Retained address space](decisions/retained-address-space.md), [Reserved ranges](decisions/reserved-ranges.md), [Lookup beside the resume](decisions/lookup-beside-resume.md) |
| Requests and commits | [Key epochs](decisions/key-epochs.md), [Read confirmation](decisions/read-confirmation.md), [Backlog or overload](decisions/backlog-or-overload.md), [Callers](decisions/callers.md), [Long handlers](decisions/long-handlers.md) |
| Database | [Removing Patroni](decisions/removing-patroni.md), [Votes from WAL files](decisions/votes-from-wal-files.md), [Fast failover](decisions/fast-failover.md), [Rejoining](decisions/rejoining.md), [Idle nodes](decisions/idle-nodes.md), [Burst bottlenecks](decisions/burst-bottlenecks.md), [Routine files](decisions/routine-files.md) |
| Scale | [Cells](decisions/cells.md), [Zones](decisions/zones.md), [Member replacement](decisions/member-replacement.md), [Confirming unguarded data](decisions/confirming-unguarded-data.md) |
| Interfaces | [Messages](decisions/messages.md), [Ledger feed](decisions/ledger-feed.md), [HTTP routes](decisions/http-routes.md), [SQL commit path](decisions/sql-commit-path.md), [Test workers](decisions/test-workers.md) |
| Compatibility | [Lambda's environment](decisions/lambda-environment.md), [Root filesystem](decisions/ordinary-root-filesystem.md), [Python dependencies](decisions/python-dependencies.md), [Dumps](decisions/dump-as-migration.md), [S3 client](decisions/s3-client.md) |
| Runtimes | [Java](decisions/java-runtime.md), [Node](decisions/node-runtime.md), [Go](decisions/go-runtime.md) |

## Bugs

The [known issues](../docs/known-issues.md) say what remains of each bug that is not fully fixed, and
two files have what the fixes cost together, [up to 0.3.0](runs/cost-of-the-fixes.md) and [since](runs/cost-of-the-fixes-since-0.3.0.md).
[Where the time goes](runs/where-the-time-goes.md) measures the main job, and [a history check](runs/history-check-with-invalid-entries.md) tests the fixes together. The numbers 177 to 259 belong to bugs whose records and fixes were lost. Those that were found again have new numbers, and the others may still exist.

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

## Bugs of release 0.3.0

Each file names its test. A bug that is not fully fixed is in the [known issues](../docs/known-issues.md).

| Number | Files | State |
|---|---|---|
| 101 | [An invalid entry shifted the staged calls of its batch](bugs/101-invalid-entry-shifts-staged-calls.md) | Fixed |
| 102 | [A committed request got a function error](bugs/102-function-error-after-commit.md) | Fixed |
| 103 | [A void overtook its acknowledged cancellation](bugs/103-void-overtakes-cancellation.md) | Fixed |
| 104 | [A cancelled call outlived its tombstone](bugs/104-cancelled-call-outlives-its-tombstone.md); [The cancellation of a conflict left no tombstone](bugs/104-cancelled-conflict-leaves-no-tombstone.md); [A proxy's 200 passed for a cancellation](bugs/104-proxy-confirms-a-cancellation.md) | Fixed |
| 105 | [The retry of an accepted Event got 404](bugs/105-accepted-event-gets-404.md); [A cell without the catalog answered 404](bugs/105-cell-without-the-catalog-answers-404.md); [`request` called a fresh commit expired](bugs/105-fresh-commit-reported-as-expired.md); [A valid credential got 401](bugs/105-new-credential-gets-401.md); [A redrive that had taken effect got 404](bugs/105-resent-redrive-gets-404.md); [A stored request ID was reported as committed](bugs/105-stored-id-reported-as-committed.md) | Fixed |
| 106 | [`feed read` printed nothing after 1,000 entries had expired](bugs/106-feed-read-prints-nothing.md); [A first cursor skipped a cell's entries](bugs/106-first-cursor-skips-entries.md) | Fixed |
| 107 | [A member with a hole in its WAL replayed past the fork](bugs/107-wal-hole-before-fork.md) | Fixed |
| 108 | [The lost file of an empty table stopped all commits](bugs/108-missing-empty-file.md); [A file that reverted to before its truncation brought deleted rows back](bugs/108-reverted-truncation.md) | Fixed, except for truncations from before this release |
| 109 | [`replace-member` replaced a machine without its checks](bugs/109-unchecked-replacement.md) | Fixed |
| 110 | [A member accepted a lost page at its first guarded start](bugs/110-unguarded-start-accepts-lost-page.md) | Fixed, except for a winner of the election with unguarded data |
| 111 | [A single server served a zeroed or truncated table](bugs/111-single-server-serves-lost-page.md) | Fixed |
| 112 | [A brief clearing of `synchronous_standby_names` lost acknowledged commits](bugs/112-brief-clearing-of-standbys.md) | Fixed |
| 113 | [A staged call gave its target a second placement](bugs/113-second-placement.md) | Fixed |
| 114 | [One cell's restore damaged the others](bugs/114-restore-damages-other-cells.md) | Fixed |
| 115 | [Calls between cells were lost or repeated](bugs/115-calls-between-cells.md) | Fixed, except for the cases in bugs 296, 299 and 306 |
| 116 | [A trial wrote into the live cluster, and a restore accepted later files](bugs/116-trial-reaches-live-cluster.md) | Fixed |
| 117 | [`rollback` aborted the gateway](bugs/117-rollback-aborts-gateway.md) | Fixed |
| 118 | [A late rejection answered the next caller with another card number](bugs/118-node-late-error.md); [A failed Express request's entry committed with the next request](bugs/118-node-late-staging.md); [A GET's thread wrote in the next POST](bugs/118-read-writes-in-next-request.md); [A failed Python or Java handler's thread staged into the next request](bugs/118-stored-context-after-a-failure.md); [SQL that a committed handler did not wait for commits with a later request](bugs/118-unreported-sql.md) | Partly fixed |
| 119 | [A write that Knex had cancelled committed](bugs/119-cancelled-write-commits.md); [A routine's `pg_cancel_backend` cancelled nothing](bugs/119-cancellation-in-a-routine.md) | Fixed |
| 120 | [A role's `serializable` default was ignored](bugs/120-default-isolation-ignored.md); [A dump's row security stopped applying](bugs/120-dump-disables-row-security.md) | Fixed |
| 121 | [A deposed primary's constraint gave a final error](bugs/121-deposed-primary-fails-constraint.md); [A file system error reached the handler as its own](bugs/121-disk-error-reaches-handler.md); [A ledger outage reached the handler as a connection error](bugs/121-handshake-failure-is-final.md); [A restore hook read a deposed primary](bugs/121-hook-reads-deposed-primary.md); [Initialization stored its fallback for a server's failure in the image](bugs/121-initialization-stores-a-fallback.md) | Fixed |
| 122 | [Migrations applied twice, changed data or were lost](bugs/122-migrations-differ-from-psql.md) | Fixed |
| 123 | [A failed statement got a description that its driver had not asked for](bugs/123-description-before-error.md); [A JDBC statement returned other columns after a migration](bugs/123-description-of-failed-execution.md); [A handshake's settings differed from a server's](bugs/123-handshake-options.md); [A partly sent write was acknowledged](bugs/123-partial-bind-is-acknowledged.md); [A script ran its `ROLLBACK` before its syntax error](bugs/123-script-with-syntax-error.md); [Settings with unusual names or values were dropped](bugs/123-settings-are-dropped.md) | Fixed |
| 124 | [A routine's cached plan gave one tenant another's balance](bugs/124-cached-plan-keeps-tenant.md); [A write in a read-only block succeeded and was dropped](bugs/124-read-only-effects-are-dropped.md); [A routine's session setting was dropped](bugs/124-routine-setting-is-dropped.md); [A routine's session lock gave four workers one ID](bugs/124-session-lock-ends-with-invocation.md) | Fixed, except for settings that no source shows |
| 125 | [A non-ASCII response header gave 500](bugs/125-non-ascii-header.md); [A route's 307 used up its key](bugs/125-redirect-uses-up-key.md); [A route's `{"status": "400"}` lost its entries](bugs/125-status-member-of-a-body.md); [A streamed response always failed on a route](bugs/125-streamed-route-response.md); [Without `[http]`, a 400 committed half a transfer](bugs/125-unlisted-4xx-commits.md) | Fixed |
| 126 | [A child that failed before the checkpoint had status 0 in every worker](bugs/126-failed-child-before-checkpoint.md); [Node acknowledged a result before its handler had delivered one](bugs/126-node-pending-callback.md); [A forked child answered for its Rust parent](bugs/126-rust-forked-child.md); [An error in a stream of `lambda_runtime` committed](bugs/126-streamed-error.md); [Node acknowledged a return value while a callback waited for `zlib`](bugs/126-node-invisible-work.md) | Partly fixed |
| 127 | [Java committed 1250 as 125000 or as 0, and an entry as `{}`](bugs/127-java-mapping.md) | Fixed |
| 128 | [Java and Python reseeded a loader thread's generator](bugs/128-reseeding-during-initialization.md) | Fixed |
| 129 | [Generators that the manual covers repeated in every worker](bugs/129-generators-in-every-worker.md) | Partly fixed |
| 130 | [The clone check missed a frozen nonce in a JSON array of bytes](bugs/130-frozen-nonce-in-a-byte-array.md); [jsrsasign repeated ECDSA nonces](bugs/130-jsrsasign-repeats-nonces.md); [A Java generator from an after-restore hook repeated](bugs/130-time-and-identity-hash-seed.md) | Partly fixed |
| 131 | [An `async def` restore hook never ran in a pinned root filesystem](bugs/131-asynchronous-hook-in-a-pinned-root.md); [Node and Java accepted hooks that nothing ran](bugs/131-hooks-without-their-runtime.md) | Fixed |
| 132 | [ID libraries repeated in a branch that no probe reached](bugs/132-id-libraries.md); [Version 1 UUIDs of `gofrs/uuid` had the same node ID in all workers](bugs/132-gofrs-uuid.md) | The listed libraries are reseeded or refused; others repeat |
| 133 | [A revocation did not reach a cell](bugs/133-revocation-misses-a-cell.md); [A revoked version kept sending through outbound connections](bugs/133-revoked-version-keeps-sending.md) | Fixed, except on a host without a lease |
| 134 | [`rollback` needed hosts in every cell, and skipped a cell that had recovered](bugs/134-rollback-and-unready-cells.md) | Fixed |
| 135 | [Card numbers and secrets leaked](bugs/135-leaks-of-cards-and-secrets.md); [A full directory store erased no revoked image](bugs/135-full-store-erases-nothing.md) | Fixed |
| 136 | [The signature and the handler disagreed on `+` in a query](bugs/136-plus-in-a-signed-query.md); [An unsigned header delayed a signed Event](bugs/136-unsigned-delay.md) | Fixed, except for a copy under a new invocation ID |
| 137 | [An abandoned delivery kept running](bugs/137-abandoned-delivery-keeps-running.md); [A deploy deleted the version that an Event named](bugs/137-deploy-deletes-a-named-version.md); [A stall of the database moved a queue's lease](bugs/137-lease-expires-in-a-stall.md); [A revocation replaced `max_age`](bugs/137-revocation-replaces-max-age.md); [A stall used up a message's retries](bugs/137-stall-counts-as-a-failure.md) | Fixed, except for one ledger node's stall under SQL |
| 138 | [`audit` reported a permitted reuse](bugs/138-audit-reports-a-permitted-reuse.md); [Two payloads shared one response](bugs/138-coalesced-other-payload.md); [A fence became a committed value](bugs/138-fence-becomes-a-committed-value.md) | Fixed |
| 139 | [Node and Java committed U+FFFD for invalid UTF-8](bugs/139-invalid-utf8.md); [Rust's `json!` commits NaN as null](bugs/139-nan-in-the-json-macro.md); [Node stored 4111111111111111113 as 4111111111111111000](bugs/139-node-rounds-integers.md); [A staged call's `Decimal` reached its receiver rounded](bugs/139-rounded-decimals.md) | Fixed, except for Rust's `json!` |
| 140 | [A migration's losses and leftovers](bugs/140-migrations-destroy-or-keep-data.md) | Fixed, except for some indirect `setval` calls |
| 141 | [Outbound bytes were lost](bugs/141-outbound-bytes-are-lost.md) | Fixed |
| 142 | [The upgrade from 0.2.0 detached views, triggers and publications](bugs/142-upgrade-detaches-views.md) | Fixed by a refusal |
| 143 | [The test workers passed what a cluster fails](bugs/143-test-workers.md) | Fixed |
| 144 | [Four kinds of process state changed silently at a restore](bugs/144-restored-process-state.md) | Fixed or refused, except for some private mappings |
| 145 |  | Open, not examined: losses and leads that were found by reading |
| 146 | [One member's damage stopped the database for good](bugs/146-damage-stops-the-database.md) | Fixed |
| 147 | [A misdirected node stopped another database](bugs/147-misdirected-node.md); [Nodes kept a replaced address after a restore](bugs/147-replaced-address-outlasts-restore.md) | Fixed, except for a standby's `COPY TO PROGRAM` |
| 148 | [Gateways with one URL survived `init-cells` on an empty cluster](bugs/148-empty-cluster-keeps-old-gateways.md); [A gateway's metrics needed cell 0](bugs/148-gateway-metrics-need-cell-0.md); [A generated request ID selected a cell that was down](bugs/148-generated-id-selects-a-down-cell.md); [One gateway's partition failed the reservations of all](bugs/148-isolated-gateway-fails-reservations.md); [One function's reservations blocked every large commit](bugs/148-large-commit-waits-for-a-down-cell.md); [A stalled cell's requests used up a function's limits](bugs/148-stalled-cell-holds-the-gateway.md) | Fixed, except for a healthy home of unique values |
| 149 | [asyncpg could not use an array or an enum](bugs/149-asyncpg-type-lookup.md); [HikariCP got a pool of one connection](bugs/149-hikari-pool-size.md); [No function deployed with Python 3.9](bugs/149-python-39.md) | Fixed, except for LLVM's OpenMP |
| 150 | [SQL failed on a stalled or stopping ledger node](bugs/150-sql-on-a-stalled-or-stopping-ledger-node.md) | Fixed |
| 151 | [A paused gateway held the feed's lock](bugs/151-paused-gateway-locks-the-feed.md) | Fixed, except for the delay during `pg_dump` |
| 152 | [One function filled a gateway's limits on logs, feeds and migrations](bugs/152-one-function-fills-shared-limits.md) | Fixed, except for many short entries |
| 153 | [A slow or damaged store stopped rollouts](bugs/153-slow-and-damaged-stores.md) | Fixed, except for a drain during a canary |
| 154 | [`status` did not warn of a member without a zone](bugs/154-member-without-a-zone.md); [A half-closed client got no response, and commands outlasted their limit](bugs/154-missing-responses.md) | Fixed, except for a false warning of `status` |
| 155 |  | Partly fixed: contradictions between the manual's pages |
| 156 |  | Open: the earlier outages and delays |
| 157 | [Three tests of the rewind failed in the unreleased work](bugs/157-refused-rewinds.md) | No bug of a release |
| 158 | [An ordinary failover logged a loss of commits](bugs/158-deposed-primary-logged-as-a-loss.md) | Fixed |
| 159 | [`up --port 0` exited if another process took a picked port](bugs/159-picked-port-is-taken.md) | Fixed, except for the ports of members |
| 160 | [One stalled clone refused a correct function](bugs/160-one-stall-refuses-a-deploy.md) | Fixed, except for late responses on a starved machine |
| 161 |  | Partly fixed: the expected failures and the deleted SQL tests are back |
| 162 | [The history checker missed bug 101](bugs/162-checker-lacks-invalid-entries.md) | Partly fixed: the checker has no power loss |
| 163 | [A restore skipped no value of a sequence behind a view or a routine](bugs/163-indirect-sequences.md) | Fixed |
| 164 | [Release 0.2.0 served one cell as a whole cluster](bugs/164-going-back-with-cells.md) | Fixed |
| 165 | [A file that a rename replaced was no longer checked](bugs/165-file-replaced-by-a-rename.md) | Fixed |
| 166 | [A page from before a rewind was accepted](bugs/166-page-from-before-a-rewind.md) | Fixed |
| 167 | [A Go `rand.Source` in a local variable was neither reseeded nor refused](bugs/167-go-source-in-a-local-variable.md) | Fixed |
| 168 | [A probe passed if one clone's first request succeeded](bugs/168-first-request-fails-in-some-clones.md) | Fixed, unless few clones fail |
| 169 | [A handler's fallback committed after the kernel had killed its child](bugs/169-child-killed-for-memory.md) | Fixed, except for the host's own shortage |
| 170 | [A switch in a handshake's `options` was ignored](bugs/170-handshake-switch-ignored.md) | Fixed with bug 123: ignored handshake options |
| 171 | [The manual's second restore checked the markers of the first](bugs/171-second-restore-checks-old-markers.md) | Fixed in the manual |
| 172 | [A restored backup erased the chunks of a later version](bugs/172-restore-erases-later-chunks.md) | Fixed |
| 173 | [The manual's steps for cells stopped every gateway under systemd](bugs/173-units-cannot-run-cells.md) | Fixed in the manual; not run under systemd |
| 174 | [A backup copied a sector of garbage and passed verification](bugs/174-backup-copies-garbage.md) | Fixed |
| 175 | [A gateway replaced its valid TLS certificate with an expired one](bugs/175-expired-certificate.md) | Fixed |
| 176 | [No server started on a PostgreSQL without LZ4](bugs/176-postgresql-without-lz4.md) | Fixed for a single server. A member refuses that build. |
| 260 | [A server whose control file had reverted lost its later commits](bugs/260-reverted-control-file.md) | Fixed |
| 261 | [A live node joined a trial restore](bugs/261-live-node-joins-a-trial.md) | Fixed, unless the trial has accepted an empty store |
| 265 | [The upgrade failed running calls of 0.3.0](bugs/265-upgrade-drops-running-routines.md) | Fixed |
| 270 | [Each SQL commit read all locks of the server](bugs/270-each-commit-reads-all-locks.md) | Fixed |
| 275 | [`deploy` refused a Go program that had discarded a time-seeded source](bugs/275-go-discarded-source.md) | Fixed |
| 276 | [`deploy` refused a Java function that only parses an `ObjectId`](bugs/276-java-object-id.md) | Fixed |
| 277 | [An exception in a handler's `queueMicrotask` callback gave 503](bugs/277-node-microtask-error.md) | Fixed |
| 278 | [orjson, msgspec and `yaml.safe_dump` raised on a payload's long fraction](bugs/278-serializers-refuse-long-fractions.md) | Fixed for the common serializers |
| 279 | [A Java class with a Jackson annotation failed each request](bugs/279-jackson-annotations.md) | Fixed |
| 285 | [A page from before a truncation returned in place of a page of zeros](bugs/285-stale-page-replaces-zeros.md) | Fixed, except during replay and on a copy |
| 286 | [A running primary that fails each new session is not replaced](bugs/286-primary-with-a-reverted-filenode-map.md) | Open, not tried |
| 287 | [`revoke` turned running requests into function errors and dead letters](bugs/287-revocation-causes-function-errors.md) | Fixed |
| 290 | [Node failed a handler that computed the successor of a long string ID](bugs/290-string-id-taken-for-a-rounded-integer.md) | Fixed |
| 291 | [Valid requests got 503 after several function errors](bugs/291-idle-workers-exhaust-executions.md) | Fixed |
| 292 | [A finished Node handler timed out after a write to a socket that never replies](bugs/292-one-way-socket-blocks-the-result.md) | Partly fixed |
| 293 | [A minified bundle of jsrsasign repeated ECDSA nonces](bugs/293-minified-jsrsasign-repeats-nonces.md) | Fixed |
| 294, 304 | [Java doubled a list's elements when it read its own output](bugs/294-java-doubles-a-list.md) | Fixed |
| 295, 300 | [A restored cell served a version on the schema from before its migration](bugs/295-restored-cell-serves-an-older-schema.md) | Fixed for functions that this release has migrated |
| 296 | [A retry with other messages repeated its call after a restore](bugs/296-shifted-call-repeats.md) | Fixed, except for a chain that another request starts, and the cancellation of reordered calls with other payloads |
| 297 | [A column named `assetValue` made a migration lock all sequences](bugs/297-column-name-locks-all-sequences.md) | Fixed |
| 298 | [A second restore of cell 0 made a revoked credential valid](bugs/298-second-restore-undoes-revocation.md) | Fixed |
| 299 | [After restores of two cells in turn, a payout remained only as a dead letter](bugs/299-second-restore-loses-repeated-call.md) | Fixed, except for a dead letter that can repeat any of several calls |
| 301 to 303 | [A Node result acknowledged a debit without its credit](bugs/301-node-result-precedes-pending-work.md) | Fixed |
| 305 | [A reordered chain's payout became a dead letter after a restore](bugs/305-reordered-chain-becomes-dead-letter.md) | Fixed |
| 306 | [A chain paid twice after a restore if the retry staged one more first call](bugs/306-longer-chain-repeats-call.md) | Fixed, except for a chain through other functions, and trees above 10,000 calls |
| 307 | [Concurrent deploys could fail behind pyenv's shim](bugs/307-pyenv-shim-fails-concurrent-deploys.md) | Fixed |
| 308 | [Version 1 UUIDs of `google/uuid` and `satori/go.uuid` repeated between workers](bugs/308-go-uuid-nodes.md) | Fixed |
| 309 | [`nuid.Next` and mgo's `bson.NewObjectId` returned the same ID in all workers](bugs/309-go-nuid-and-mgo.md) | Fixed |
| 310 | [Python and Java rounded long amounts that equal a padded double](bugs/310-amount-equals-a-padded-double.md) | Partly fixed: no rule is exact |
| 311 | [A Node handler that staged in a compressed WebSocket's callback ran twice](bugs/311-compressed-websocket-runs-twice.md) | Partly fixed |
| 312 | [Java refused a `java.sql.Date` as a map key, and Python's adapters have gaps](bugs/312-refused-map-keys.md) | Fixed for Java |
| 313 | [The migration from 0.3.0 blocks that release's nodes](bugs/313-migration-blocks-old-nodes.md) | Open, not tried |
| 314 | [A position-independent Go program without cgo does not deploy](bugs/314-go-pie-without-cgo.md) | Open, not tried |
| 315 | [A second restore undoes the cancellation of a lost call](bugs/315-restore-undoes-cancellation-of-lost-call.md) | Open, not tried |
| 316 | [Replay of a database's file copy reports a healthy standby as damaged](bugs/316-file-copy-reports-damage.md) | Open, not tried |
| 317 | [An acknowledgement lacked its version](bugs/317-acknowledgement-lacks-its-version.md) | Open, not tried |

## Bugs without a file of their own

| Number | Bug | State |
|---|---|---|
| 65 | Unanswered requests with CPU affinity and many hosts; `up --hosts 1000` on a noisy machine; a silent `audit` | Not reproduced, but [two causes are fixed](runs/fleet.md), and `audit` shows that it runs. 1,000 hosts were not run again. |
| 69 | A node that `up` did not restart in one test run | The cause is unknown. [Three possible causes](bugs/22-unwritable-log.md) are fixed. |
| 71 | Tests that were eased after a failure | [Restored, or confirmed as strict](bugs/70-tests-that-checked-nothing.md#tests-that-had-been-eased) |
