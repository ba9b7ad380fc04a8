# One command for every restore

## Problem

PostgreSQL ends a recovery at a missing, damaged or unreadable segment without an error. Release 0.2.0 searched the archive for WAL after that end, with about 600
lines. Every round of tests found an archive that the search missed: damage with no record after it, a gap of over 64 segments, a hidden timeline, a copy
of a stopped directory. No search can succeed, because a damaged tail and a short archive have the same bytes.

A copy of a stopped directory was not recognized at all. Functions' sequences repeated their lost values. A restored database guessed from a 24-hour timeout and from
mount IDs whether it could erase images.

## Rules

1. **The end needs a source outside the backup**: the nodes' commit markers, or the operator, who repeats the printed time of the last request or command.
2. **Only `clonesafe restore` starts a server on a backup or a copy.** That server has only a private socket. `restore-pending` is synced before its start, and removed
   after `accept_restore` and a clean shutdown.
3. **A file records its own birth time and its directory's**, and each start replaces it.
4. **A sequence continues from the clock or is exhausted.**
5. **The operator says `--live` or `--trial`**, and only the first erases.

## Options

| Question | Option | Result |
|---|---|---|
| Interface | Options of `up`, `host` and `database run` | Rejected. `--moved` in a unit file turns the check off for good, and `--restored` exhausts the sequences at each restart. |
| | `CALL accept_restore()` by hand | Rejected. It can be forgotten, and an earlier release's backup has the earlier procedure. Migration 26 makes nodes refuse a database on which only that one has run. |
| | **A command that exits** | It migrates first, and serves all four kinds of database. |
| The printed end | Timeline and LSN | A managed server has none that stays constant, and an operator cannot judge one. |
| | **The time of the last request or event** | Two index reads, on every released schema. |
| A reached `recovery_target` | Counts as the expected end | Rejected. A backup can inherit the target of an earlier restore, and an LSN can be reached on an abandoned timeline. |
| The check's time | Before the promotion, on a hot standby | A refused recovery could continue after a repair. But a standby can refuse connections for good, and does not report the end of its archive. |
| | **After it** | A refusal costs another copy of the backup. So the test of `restore_command` on the first segment stays. |
| A copy's sign | The directory's inode and birth time | Misses `rsync` or `cp` over the existing directory. Overlayfs can renumber directories. |
| | **Birth times of a file that each start replaces, and of its directory** | Finds those and `cp -al`. |
| A copied member | Refuses to start | An old disk would need an operator. |
| | **Waits for a peer that has its own data** | Three copies elect nobody, and the election is unchanged. |
| Sequences | A fixed step | Two restores of one backup issue the same values. |

Marker directories inside `--data-dir` are refused. A copied directory has its own, which prove only that the copy is as new as itself.

## What an independent test found

Markers prove the end of the WAL, and nothing about the files. A member's copy with a truncated table passed and lost 244 of 309 rows, so `restore` now compares it with its page maps.
A single server has no maps, so `up` records its files' sizes after a clean shutdown, with a hash of `pg_control`. Hashing every file would make the shutdown's time depend on the database's size.
The record exists whenever the binding does, so a copy that lacks it is refused too.
A backup without `backup_label` skipped its manifest and was corrupted, so a manifest on which no server has started now identifies a backup too.
Nothing synced the operator's copy, so a power loss soon after a restore emptied the root key. Both commands now call `syncfs`; `sync` could hang on the failed disk.

## What stays

A snapshot of a disk keeps birth times. So the comparisons of a host's `--join` addresses, `inherited_times` and the marker in the store's owner record stay, although
the first plan was to delete the comparisons: a cloned virtual machine is the likeliest trial host.
