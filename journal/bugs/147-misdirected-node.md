# A misdirected node stopped another database

**Found by** the model tester for fleets of nodes. A proxy led cell 1's nodes to cell 0's server for 3 s, and cell 0 then needed a restore.

**Cause.** A running node reported its markers without its database's ID, so any database took them for its own lost commits.

**Fix.** Each new connection first compares the ID. A node refuses another database that has a key ring, and marks nothing. One without a key ring is an empty replacement, and is still marked.

**Test.** `node_that_reaches_another_database_marks_it_only_if_it_is_unused`. **Cost.** One query for each new connection. Running nodes need a restart after the restore of a backup that predates database IDs.
