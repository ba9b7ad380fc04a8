# A revocation did not reach a cell

**Found by** the model tester for cells. The tests are in `cells::catalog_copies`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A cell that had missed `revoke` returned while cell 0 was down, and the version committed 5 of 5 requests. | Gateways copied only from cell 0's database. | While a cell is down, each gateway keeps the latest export, and imports it if cell 0 is silent. A restored cell ignores such an export, which can be older than its lost copy. | `missed_revocation_reaches_a_cell_that_returns_while_the_catalog_is_down` |
| With `bytea_output = escape`, no change reached another cell after the first credential. | The export wrote ciphertexts in the session's format. | Each session pins the settings for the syntax of literals and of values as text. | `catalog_is_copied_whatever_the_servers_output_settings` |

The first fix kept the export only in memory. It is now also a file in the gateway's state directory, encrypted with cell 0's key ring, of which that directory has a copy
(`missed_revocation_outlasts_the_gateways_restart`). The gateway removes it once every cell is current.

**Not covered.** A cell serves without the change for up to a second after its return, or until cell 0 returns if every gateway has lost its state directory. The command has failed in both cases.

**Cost.** While a cell is down, each change of the catalog writes one file on each gateway.
