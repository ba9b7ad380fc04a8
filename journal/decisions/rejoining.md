# Rejoining without a full copy

## Retention

Members kept 4 GB of WAL, so a longer absence cost a copy of the whole database. The options were reasoned, not measured.

| Option | Result |
|---|---|
| A slot on the primary for each peer | A failover loses it, and that is when a member is absent. |
| A slot on every member, which its agent advances | It outlasts a return to release 0.2.0 and a restore of the directory. Nothing bounds it there, so the disk fills. |
| A temporary slot | A restart loses it, and a new one reserves no older WAL. |
| **A higher `wal_keep_size` on every member, unless all three have caught up** | Chosen. It has no state. |

The bound is half of the space that is free or holds WAL, between 4 and 64 GB, and is computed each second. Unlike an invalidated slot, it keeps that much even for a member that never returns.
The value rises about 2 s after a failure, so the minimum must cover that time. The first test took a new server's initial value for that reaction, wrote 80 MB within a second, and failed 5 of 10 runs.
A standby that has caught up, and then lags by 4 GB while it keeps reporting, still makes a copy.

## The WAL of a rewind

`pg_rewind` copies its source's whole `pg_wal`: the retained segments and the recycled ones, so about 5 GB, and now up to 64.

| Option | Result |
|---|---|
| Keep less WAL | It conflicts with the retention. |
| Replace `PQexec` in `pg_rewind`, and filter its listing | The server would load that replacement too, beside any extension's own libpq. |
| Copy no WAL, and stream all | The member would for a time lack commits that it had acknowledged. |
| **The source's page guard omits segments from that session's `readdir`** | Chosen. A source of release 0.2.0 lists all, which is only slower. |

The range starts at the diverged data's last checkpoint, and ends at the source's flushed LSN. If that checkpoint is after the fork, only `pg_rewind` knows the one before it, and the range has no lower bound.

## Restarts

A start reads 16 bytes for each page. A primary whose machine has crashed [still reads every page](page-guard.md#pages-that-are-newer-than-the-wal).
