# A gateway's metrics needed cell 0

**Found by** the model tester for the clients. After a restart during its outage, service discovery and the known target failed.

**Cause.** Both used only cell 0's list of nodes.

**Fix.** Discovery needs any cell. A gateway is found under its address in every cell, and knows its own without a database.
Another gateway's address in cell 0 stays unknown until that cell returns.

**Test.** `cells::outages::invocations_continue_while_the_catalog_is_down`.

**Cost.** None.
