# `audit` reported a permitted reuse

**Found by** the model tester for cells. One cell's outage had stopped its retention clock.

**Cause.** The audit counted any two stored requests with one value, although the value's home had released it after the period.

**Fix.** It sorts each value with its commit's time and cell. A repeat in another cell, at least one period later, is no violation.

**Test.** `audit::audit_allows_a_value_in_another_cell_after_the_retention_period` in `crates/gateway`.

**Cost.** A field in the scan's response, and 24 bytes for each value in the temporary file instead of 16.
