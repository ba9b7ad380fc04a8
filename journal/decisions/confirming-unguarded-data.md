# Confirming data that was used without the page guard

The first [page maps](page-guard.md) accept the files as they are. [Reading 0.2.0's record](../bugs/upgrade-accepts-truncated-table.md) left a loss wherever that record was
incomplete or missing, and 0.1.0 has none. A copy of a single server was checked only by its files' sizes, and only after a clean shutdown.

## Members

| Option | Verdict |
|---|---|
| Search 0.2.0's record more thoroughly | Each search left a narrower loss. |
| Copy a peer at each upgrade | It needs twice the disk and a primary, and spreads the source's lost pages. Not built. |
| Compare the pages' LSNs with a peer's | Chosen. It transfers 8 bytes a page, and works with peers of any release. |

Replay restores each page that changed after the local checkpoint, and a peer whose checkpoint is no older has every other page in its files. One peer suffices, because only one disk is faulty.
The former primary of a stopped cluster has the newest checkpoint, so it first replays from a peer's. PostgreSQL clears a visibility map's bit without a new LSN, so those maps are removed.

## Single servers

A single server has no peer. Its shutdown hashes its files, at the cost of reading them all. A copy without those hashes is refused until the operator accepts the risk.

## What failed

- The first comparison counted every file that only the peer had as lost, and rebuilt an intact former primary after `VACUUM FULL`. Asking the local catalog would explain drops, but no truncation.
  A page past a file's end is now excused if the local WAL after the peer's checkpoint removes it. A truncation of the commit log is not excused, which can cost a needless copy.
- A test expected a rebuild for a lost page that had changed after the checkpoint. Replay restores such a page. The next guess, that there is never a rebuild, was wrong too:
  there is one if the peer's file still has the earlier version. The rows were right both times. That case now checks the rows, and a second one checkpoints first and requires the rebuild.
- A review found that one open transaction hid every later lost commit, because only IDs below the checkpoint's oldest active one were compared. The local server now says whether each later one has ended.
- It also found that a lost truncation left deleted rows past the end of the peer's file. Such a page now needs a removal in either member's WAL.
- A difference does not show which side is wrong, and a copy of the wrong side would give the loss a majority. A member is therefore rebuilt only if both peers differ from it.
- An independent test had a deposed primary confirm a zeroed page, which it had changed in WAL that nobody replays. A member now needs both peers' statuses, and if one leads, only it or its caught-up standby confirms.
  Without a leader, either peer does, because a stopped cluster can elect none before its members are confirmed.

## Reverted

Release 0.3.0 has the hashes of a single server, but not the comparison with a peer. Commit 6a89133 has that first version.

An independent test stopped a healthy cluster of 0.2.0 after 100 MB of writes, and upgraded it. It elected no primary. The former primary's shutdown checkpoint had probably removed the WAL since
its peers' checkpoints, so neither could confirm it, and they cannot elect without its vote. Rebuilding it from a peer instead hung too: the copy waited for a segment that was gone.
A certain outage in a plain upgrade is worse than a loss that needs a faulty disk under 0.2.0.

Not tried: letting two confirmed peers stream the former primary's WAL through its shutdown checkpoint, and comparing afterwards.

## Restored

The comparison is [in the product again](../bugs/110-unguarded-start-accepts-lost-page.md), as a condition for streaming and not for an election that needs the member.
