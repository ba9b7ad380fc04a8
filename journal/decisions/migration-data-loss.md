# A migration is judged by its effect

**Problem.** The undo section of an unlisted migration tool ran, and could drop a table. The search for pairs of comments had been narrowed once, because it refused
`-- Round up` and `-- Round down`, and then missed a section that began with `DROP INDEX`.

**Decision.** The block that runs the script compares the role's tables before and after, by OID and column number. It rolls back for a dropped table or column,
a deleted row or a truncated table, unless the file has `-- clonesafe: allow-data-loss`. The pair search is deleted. The known markers stay, because they are refused
before anything runs, and also where a section only undoes its own file.

- Refusing only the drop of a table that has rows would pass in staging and fail in production, and would race with the first insert. Every drop is refused.
- A new database replays old destructive migrations, so those need the comment too. That would have changed their checksums in production, so the checksum omits that line.
- The model tester destroyed rows in tables that the role may change but does not own, and truncated a table that got its first row while the script ran.
  Both are refused now, and so is a dropped sequence. A row that moves between partitions counts as deleted, and needs the comment.
- `TRUNCATE t; ALTER TABLE t ADD ...` on a table that was empty at the start looks like a rewrite, and deleted a row that was committed meanwhile. Locking every empty table
  first would block inserts into unrelated ones for the whole migration. Locking only those that the script names would still change its lock order, and block
  queries of a table that has an empty partition. Running the script again with the rewritten tables locked was a wrong guess: a rollback undoes neither `setval` nor `PREPARE`,
  so numbers repeated. A search of the sources for the word `TRUNCATE` missed computed SQL.
- Deferred triggers run before the comparison.

**A trigger detects `TRUNCATE`.** Each table of the role has a permanent statement trigger, which fires only while a migration is checked. A table may get a new file only if that trigger
was enabled and unchanged during the whole script. That replaced the probe for rows, the comparison of column versions and the keyword search, and also refuses a table that is truncated and filled again.

- Creating the trigger in the script's transaction would block all writers until its end. So each is created once, in a transaction of its own, normally just after its table.
- Revoking the owner's `TRUNCATE` privilege for the script needs no lock. But granting it back would undo a script's own `REVOKE`, and autovacuum would wait for the changed `pg_class` row while it holds the table's lock.
- Refusing every rewrite of an empty table would refuse most type changes in a new database.

**A script is repeated only if its rollback was complete.** After a lock timeout, a repeated `setval` moved a sequence back. `currval` does not show `setval(..., false)`. But every sequence function takes its lock
for the top-level transaction, so an exception handler still sees it in `pg_locks`. Only that handler can ask for a retry. The lock does not distinguish `nextval` from `setval`, so both end the retries.

**Boundary.** An `UPDATE` and a type change that rounds cannot be told from a conversion.

**Tests.** `crates/sql/tests/data_loss.rs`.
