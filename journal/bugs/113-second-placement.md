# A staged call gave its target a second placement

**Found by** the model testers for messages and for the operator's tools. After a restore of cell 0, 40 of 40 request IDs committed in two cells, and `audit` reported nothing.

## Cause

The relay placed an unknown function in cell 0 after it had asked one cell. A restored cell 0 lacks later placements, and the import ignored the resulting conflict.

## Fix

A restored cell 0 places nothing until it has [merged every cell](../decisions/restored-cells.md). Placements that differ are recorded in `placement_conflicts` in every cell, whose commit
then refuses the function. A gateway replays its requests from whichever cell has them, and answers the others with 503. `status` names the function, and `audit` compares request IDs between cells.

## Tests

`cells::restores::restored_catalog_waits_for_every_cell_and_merges_their_state` and `function_with_conflicting_placements_only_replays_and_the_audit_finds_its_repeat`.

## Cost

A restored cell 0 serves only once every other database has answered. A function with a conflict needs another name. With cells, the audit sorts 16 more bytes for each request.
