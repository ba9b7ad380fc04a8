# Gateways with one URL survived `init-cells` on an empty cluster

**Found by** the model tester for the fleet. Deploys then failed until a restart.

**Cause.** The query read `has_cells` from the functions' rows.

**Fix.** It always has a row.

**Test.** `traffic::catalog_without_functions_reports_its_cells`.

**Cost.** None.
