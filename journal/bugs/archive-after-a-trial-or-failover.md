# A trial restore or a failover spoiled the WAL archive

**Found by** the model tester for the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| After a trial restore of 2 s, the next real restore lost 100 to 120 of 120 archived payments. | The backup has `archive_command`, so the trial archived its own timeline or segments under the live server's next names. | `up` and `accept-data-loss` turn archiving off in a base backup, and log that. |
| After a failover with an unarchived segment, a restore lost 285 of 293 payments without an error. | With `archive_mode = on`, only a primary archives, and only its own segments. | The manual sets `always`. A restore refuses such a gap, and names the segment. |
| Members that had started on a backup before `accept-data-loss` kept archiving, and the next restore lost 50 of 50 payments. | Their server had consumed `backup_label`. | Every new history turns archiving off, and the agent restarts its server for that. A survivor's history can repeat archived terms too. |
| After a return to a copy of a stopped directory, the archive kept the abandoned WAL, and a restore lost 160 of 160 payments. | The copy continues its timeline, and the manual's command succeeded for any existing name. | A single server's command compares the files, so its archiver fails. On members that stopped the archiver after one failover, because the recycled tails of a timeline's last segment differ. The manual has a procedure for such a copy, which [cannot be recognized](trial-restore-joins-live-cluster.md#what-remains). |
| After a restore and a return to the old directory, the next restore lost 80 of 80 payments. | The manual copied the old `pg_wal` to the archive, so the original could not archive the finished segments of those names. | The manual copies it to a second directory that `restore_command` reads. An archive that already has such copies must be replaced after a return. |
| On a snapshot, step 3 never ran `accept_restore`. | Its loop took the snapshot's `cluster.json` for the new server's. | The step deletes that file first. |

Members do not force `always`: the usual command fails for a file that the archive has, and a standby would then keep its WAL until its disk is full.

**Tests.** `failover::archive`, and `nodes_that_restart_refuse_an_old_disk_and_a_backup_is_accepted`.

**Cost.** After a real restore or any accepted loss, the operator must turn archiving on again.
