# A failed statement got a description that its driver had not asked for

**Found by** the model tester for SQL.

**Symptom.** tokio-postgres lost the SQLSTATE of each failed execution, so a handler declined a payment that was paid.

**Cause.** The backend describes each portal. That answer was removed only from a success.

**Fix.** It is removed from an error too, as are the messages of the endpoint's own statements. A failed transaction command gets the NoData that it lacked.

**Test.** `sql::comparison::messages`. The random programs now compare message types and columns, and have tokio-postgres's form of the protocol.

**Cost.** None. ParseComplete and BindComplete still precede an error that a server sends instead of them, and the comparison ignores that.
