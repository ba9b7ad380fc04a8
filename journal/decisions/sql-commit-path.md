# An SQL commit is one replicated transaction

**Problem.** The endpoint served about 0.4 of PgBouncer's warm requests a second. Each commit was followed by a lookup, which is a second replicated transaction,
and by a round trip that reset the session. A first burst also opened every backend.

| One prepared insert, counted from the code | Before | After | PgBouncer |
|---|---|---|---|
| Round trips while the backend is held | 3 | 2 | 1 |
| The same if the handler prepares the statement | 4 | 2 | |
| Replicated commits before the response | 2 | 1 | 2 |
| Queries in the runner's routines, outside the commit procedure | 17 | 8 | |
| The backend's CPU time, median of 1,000 | 849 µs, and the lookup | 723 µs | 49 to 57 µs |

The times are from a replay of the wire messages against PostgreSQL 15 without `fsync`, alternating, on a busy machine. They precede the cell and outbox checks.

## No lookup

| The lookup's job | Now |
|---|---|
| Detect a cancelled replication wait | The server warns of it, and the guard resets `client_min_messages` after the function's last code. |
| Detect a cleared `synchronous_standby_names` | The message after the `COMMIT` reads it. It also resets the session, and is sent in the same write. |
| Show that the fence has run | The guard sets a variable, which that message reads. A disabled trigger would otherwise be acknowledged. |
| Write a marker, and sync it on the node | The guard writes it, and the node records and syncs it like any other. |
| Use a server that the node has checked | A pooled connection must see each new backend. Otherwise its markers have the sequence 0, which cannot hide a loss. |

Any doubt falls back to the lookup. `ledger::sql_commits` tests the first four rows.

The marker's command ID also tells the guard whether it is the last trigger, which saves a row and a trigger call. Deleting the guard's row in the first call would save one
more query, but turns its `cmin` into a combined ID. The table is new, because altering the old one would wait for every open transaction of release 0.2.0.

**A wrong guess.** Halving the guard's queries was expected to halve the CPU time, and saved 15%. The profile is flat. The commit procedure for a batch of one is about 40% of the rest.
Stubs bounded the gain of each part: 19 µs for the sorts in `check_fences`, 23 for `list_unfiltered_epochs`, 19 for `parse_entries` and the last call, and 33 for both entries.
None justified a second copy of the fence. Named statements would save parsing, but a function can replace one and so receive the secret.

## Spare backends

A backend's first transaction took 12 to 20 ms of CPU time, without its login. Hosts name the functions of their images in their pings, and a ledger node opens each one's share.
A commit that the fence rejects fills the caches. The pings existed already, and cover deploys, restarts and failovers alike. A cluster without SQL sends none.

A spare backend replaces only one that has been idle for a minute, or was never used, of a function that has more. Otherwise an idle function and a busy one would close each other's backends.

## Shared descriptions

A description that is merely cached for a second gives a new statement outdated parameter types after a migration. So the transaction's first request describes the statement
again, and a difference aborts the execution. That saves the round trip, but not the parsing.
