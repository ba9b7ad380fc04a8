# The differential test of the SQL endpoint

## Problem

The endpoint's [contract](../../docs/functions/sql.md#the-contract) promises a server's results or a named refusal. The earlier comparison had
about 130 random programs, compared only the first column, and listed the refused seeds by number. It could not tell a needless refusal from a required one.

## Design

`system::sql::comparison::random` sends the same protocol bytes to the endpoint and to three plain sessions of an ordinary role. It compares rows, command tags,
SQLSTATEs, transaction statuses, the reported time zone and nine tables. A model of the contract, which shares no code with the endpoint, lists the allowed refusals.

| Choice | Reason |
|---|---|
| Generate each step after the plain server has answered the last | An error skips the rest of its request, so only the answer shows which block is open. |
| Raw messages instead of a driver | The driver hides tags and statuses. The first run, on the old endpoint, showed four protocol differences. |
| One to four groups of statements in each program | A savepoint and its rollback, or a cursor and its fetch, then meet often. |
| Three quarters of the programs stop before they break rule 3 or 4 | A refusal compares no result. |
| Six functions with five schemas | One routine with dynamic SQL or a setting changes the rules for its whole schema. |

## Results

```sh
SQL_PROGRAM_COUNT=20000 cargo test --workspace --test system random_programs_have -- --nocapture
```

That took 6 minutes on five cores of a busy machine. CI runs the first 600 seeds.

| Outcome | First run | Same seeds, after the fixes |
|---|---|---|
| Equal to the server | 17,001 | 15,925, with 201,144 steps |
| Rule 2 | 185 | 172 |
| Rule 3: temporary object, session lock, deferrable trigger | 428, 294, 432 | 412, 284, 417 |
| Rule 3: deferred violation | 767 | 735 |
| Rule 3: read-only after a write | | 1,193 |
| Rule 4: session setting, reset of the handshake's | 799, 80 | 783, 79 |
| Different, or refused within the contract | 14 | 0 |

In 13 of the 14, a block became read-only after a write, so a server failed its deferred checks. In one, `RESET ALL` followed `SET LOCAL ... TO DEFAULT`.

Each negative control gives a difference within the seeds of CI: `skip_sql_block_check`, `skip_sql_block_reset`, `reset_sql_before_commit` and `skip_sql_yield_check`.

## What the random programs missed

They found differences of tags, error codes and the read-only mode. Reading the code and writing the trigger found the four that could store a wrong value, which are now fixed examples:

- A block yielded after it had locked a row of an earlier block, because PostgreSQL assigns no transaction ID for that.
- A block yielded after dynamic SQL had set a local value.
- A constraint that a later block created started deferred.
- A routine's `RESET` lost a value of the handshake.

The yield has more conditions than first designed, and the model follows the manual's. It counts any statement but a read as a reason not to yield,
and allows several refusals after a deferred violation, so it can miss a needless refusal there. The test does not compare notifications or notices.
