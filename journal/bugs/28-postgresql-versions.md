# Faults of other PostgreSQL versions

**Found by** a model's reading of PostgreSQL's source. PostgreSQL 19 prints a zero LSN differently, so a member could discard intact data. Older
servers can skip the synchronous wait just after their start. [PostgreSQL versions](../runs/postgresql-versions.md) has the causes, options and measurements.

The agent parses `pg_controldata` into values (`member::control_data::tests`). A node uses a primary only after it has seen a commit wait
(`ledger::replication_wait`, with a negative control), which adds about 25 ms to a failover.

The model tester for the core found a related loss: clearing `synchronous_standby_names` releases all waiting commits without a warning, and 20 of 20
were acknowledged. With several members, a pipelined query now reads the setting after each statement, and an empty value makes the outcome
unknown (`ledger::replication_settings`). That is one more small statement for each batch, and no further round trip.
