# A first cursor skipped a cell's entries

**Found by** the model tester for cells. The cursor was issued while that cell was down, and used after the retention period.

**Cause.** It said "from the oldest entry" for that cell, which a later read resolved past whatever had expired meanwhile.

**Fix.** It holds its time of issue, and the newest expired batch its time of expiry. An expiry after the issue gives 410. The comparison allows the 10 s by which
the gateway's clock may differ from the database's. Refusing a first read during an outage would stop new consumers of the healthy cells.

**Test.** `messages::cells::first_cursor_of_a_cells_outage_skips_no_entry`.

**Cost.** A cursor of that kind from 0.3.0 gets 410 if any entry of the cell has expired.
