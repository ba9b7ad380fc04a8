# One gateway's partition failed the reservations of all

**Found by** the model tester for the fleet. It had no route to one cell.

**Cause.** Ledger nodes took that gateway's `ABORTED` for an answer.

**Fix.** They try the next gateway.

**Test.** `reservation_passes_a_gateway_that_does_not_reach_the_cell` in `crates/ledger`.

**Cost.** While a cell is down, a reservation goes to every gateway.
