# One cell's restore damaged the others

**Found by** the model testers for the operator's tools, cells and messages. The [decision](../decisions/restored-cells.md) lists all shared state. The tests are in `cells::restores`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 18 of 18 retries in cell 1 paid twice. | The import applied the backup's shorter retention period. | Cell 0 first takes the longest period, and an outdated cell expires nothing. | `restored_catalog_waits_for_every_cell_and_merges_their_state`, `restored_cell_expires_nothing_and_gets_the_feed_before_it_commits` |
| Cell 1 delivered 10 payouts that a `pause` held. | Only the restored database suspended its queues. | The import of a restored catalog suspends them too. Pauses and revocations are merged. | `restore_of_the_catalog_suspends_the_messages_of_other_cells`, and the first above |
| 7 of 20 unique values committed again. | A backup from before the cells had no row in which to record its lost reservations. | `form_cell` records them, if another cell is in use. | `value_stays_unique_after_a_restore_from_before_the_cells` |
| 18 of 40 entries never reached the feed. | Feeds were no part of the catalog. | They are imported and merged. | The first two above |

A plain union of revocations would make a restore of too early a backup final, because the import revokes the versions that the catalog lacks.
`version_that_one_restore_of_the_catalog_has_lost_returns_with_the_next` covers that.

## Cost

Only a gateway of this release merges, so one must run after a restore of cell 0, also after going back to 0.3.0. `feed enable` needs all cells. After a restore of cell 0, every cell's pending messages wait for `messages resume`.
