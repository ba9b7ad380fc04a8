# Behind one address, nodes stayed on the former primary

**Found by** the model tester for the database. After a switchover behind a DNS name, every request got 503 until the nodes restarted.

The polling connection was kept for as long as its server answered, also as a standby, so the name was never resolved again. With one address,
a node now reconnects after each poll that finds no usable primary, and logs that the address leads to a standby.

**Test:** `ledger::replication_settings::single_address_is_resolved_again_while_it_leads_to_a_standby`.
**Cost:** ten connections a second from each pool during such an outage.
