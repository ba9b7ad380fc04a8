# Release 0.2.0 served one cell as a whole cluster

**Found by** the model tester for the operator's tools. After going back to 0.2.0, 13 of 20 unique values of cell 1 committed again.

**Cause.** That release ignores cells and reserves no value, and nothing refused it.

**Fix.** A cell refuses the announcements of its nodes and the commits of its ledger nodes, with an error that names the cells. Its SQL commits need no check: such a function lives in one cell.

**Test.** `catalog::cell_refuses_the_announcements_and_commits_of_release_0_2_0`.

**Cost.** Cells end the way back to 0.2.0.
